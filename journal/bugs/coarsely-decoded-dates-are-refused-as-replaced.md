# Dates that xarray had decoded more coarsely were refused as replaced

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that notes a store's coordinates](moved-dates-escape-a-graph-that-dask-computes.md). It is older than that fix.

**How it showed.** A recent file had fractions of days for dates, and was opened with `CFDatetimeCoder(time_unit="s")`. Nobody changed it, but it was refused as replaced.

**Cause.** The file's dates were decoded to nanoseconds for the comparison, which rounds them differently.

**Fix.** If they differ, each of xarray's other units is tried.

**Test.** `test_moved_coordinates.py::test_nor_is_one_whose_fractions_of_days_were_decoded_more_coarsely`

**Review.** A reviewer decoded thirds of a day to seconds, milliseconds, nanoseconds and `cftime`, from a file and from a store. None was refused, and each was once its dates had moved by an hour.

**Cost.** None.
