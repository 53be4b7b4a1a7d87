# `bw.reduce` keeps cells that xarray drops

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A developer of the fixes for the library.

**How it showed.** If `dim` did not name the dimension of `by`, the cells that are in no group stayed in the result.

**Cause.** Such groups were ignored.

**Fix.** The call is refused if there are such cells.

**Test.** `test_statistics.py::test_groups_that_would_only_drop_cells_are_refused`

**Cost.** A new refusal.
