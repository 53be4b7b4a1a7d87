# With an older xarray, a replaced store gave new cells under old dates

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that notes a store's coordinates](moved-dates-escape-a-graph-that-dask-computes.md), with xarray 2025.1.1 and Zarr 3.0.8, the oldest that can be installed with Blockwork.

**How it showed.** A rolling forecast moved on after it was opened. The job gave the new cells under the old dates, with status 0.

**Cause.** That version lacks the function that Blockwork wraps. And the comparison by values needs a translation, which is not made for an untested version.

**Fix.** For such a version, another function is wrapped, which is called once the backend has loaded the coordinates.

**Test.** `test_moved_coordinates.py::test_new_cells_never_get_old_dates`, with a stand-in for that version's module. The case was also rerun with 2025.1.1 itself.

**Cost.** None.
