# A replaced store was read under the dates that xarray had loaded

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Today's forecast got yesterday's dates.

**Cause.** Only the shape and the packing were compared.

**Fix.** If a file is newer than the process, the coordinates that came from it are compared with those that it has now: by value, and for slices and formulas by position too. [One form escaped](moved-dates-escape-a-graph-that-dask-computes.md).

**Test.** `test_moved_coordinates.py::test_new_cells_do_not_get_the_dates_that_xarray_has_loaded`, `test_moved_coordinates.py::test_new_cells_never_get_old_dates`

**Review.** A reviewer replaced a forecast beneath groups, trees, `map_blocks`, a deep copy and dates beside the axis. Three routes still gave the old dates: [an optimized graph](an-optimized-graph-hides-its-input.md), [a rename](a-forecast-that-is-renamed-into-place-gets-the-old-dates.md), and [input that the engine cannot read](input-that-the-engine-cannot-read-gets-the-old-dates.md).

**Cost.** A coordinate that the script changed and that kept its encoding needs `drop_encoding()`, if the file is that new or remote.
