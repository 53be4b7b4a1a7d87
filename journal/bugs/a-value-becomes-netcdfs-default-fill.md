# A value becomes NetCDF's default fill

Group: output. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An analyst's work, tried as a new user would.

**How it showed.** Without a `_FillValue`, a packed 255 was a value to xarray, and missing to `bw.open`.

**Cause.** NetCDF takes one number of each type for missing unless a variable names another.

**Fix.** Bytes are written with filling off, which frees that number. A wider integer that equals it is refused, unless it is unchanged from a NetCDF file, where it was missing too. See [the design](../encoding-outputs.md).

**Cost.** A call that computes such an integer is refused.

**Test.** `test_encodings.py::test_no_value_becomes_the_default_fill_of_netcdf`
