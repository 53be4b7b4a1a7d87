# `bw.reduce` of a netCDF4 variable counts its fill values

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A mean of 10.5 came out as -368. The other calls took the same route.

**Cause.** The variable was wrapped in a DataArray, which drops the mask.

**Fix.** It is read with its mask, by the code that the steps of a job use.

**Test.** `test_masks.py::test_masked_cells_do_not_count`

**Cost.** None.
