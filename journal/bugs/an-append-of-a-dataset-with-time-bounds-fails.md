# An append of a Dataset with time bounds fails

Group: library. Kind: crash. Rank: 2. State: fixed.

**Found by.** An analyst's work, tried as a new user would.

**How it showed.** The second append of a lazy Dataset with `time_bnds`, as NEMO's are, raised an `AttributeError`.

**Cause.** Only data variables of numbers were chunked, so Dask was given xarray's own lazy arrays for the others.

**Fix.** Each variable is either joined in memory, or is chunked and joined by the blocks. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_files_with_bounds_are_appended_and_those_get_the_units_of_their_times`
