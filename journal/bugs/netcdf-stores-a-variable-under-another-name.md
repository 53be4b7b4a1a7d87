# A variable that NetCDF stores under another name fails the job

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search of output](../reviews/third-search-of-output.md).

**How it showed.** A field `x` along `step` and `x` failed with "is the disk full?". One whose name had a combining accent failed too.

**Cause.** The writer opened HDF5's dataset by the declared name. NetCDF composes accents, and puts a prefix before a variable that has a dimension's name.

**Fix.** It asks the library for the name, and looks for that prefix.

**Test.** `test_outputs.py::test_a_variable_that_netcdf_stores_under_another_name_is_written`

**Review.** A reviewer wrote five pairs of odd names in both formats. Only `u` beside `_nc4_non_coord_u` now fails, in NetCDF, where before xarray found just one of the two.

**Cost.** None.
