# An attribute's name fails a NetCDF output only after the job has run

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search of output](../reviews/third-search-of-output.md).

**How it showed.** With an attribute named `NAME`, `_Netcdf4Dimid` or `a/b`, the whole job ran, and then failed with a message of the library that named no attribute.

**Cause.** Only the writer tried the names.

**Fix.** The libraries' notes on another file's layout are left out. Any other name that NetCDF reserves or forbids is refused as it is declared.

**Test.** `test_outputs.py::test_another_files_bookkeeping_is_left_out_of_netcdf`, `test_outputs.py::test_an_attribute_that_netcdf_cannot_name_is_refused_as_it_is_declared`

**Review.** A reviewer gave 29 names to a file and to a variable, before and after the fix. All that worked still do, and all that failed late are now refused or left out.

**Cost.** The reserved names are those of NetCDF 4.9.0.
