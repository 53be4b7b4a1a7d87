# A rolling forecast is read under its old dates if Dask picks some of them

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The developer of the fix for [new cells that got the old dates](new-cells-get-the-old-dates.md), by trying other selections.

**How it showed.** A script opened a store of 1 to 3 January with Dask, and took `isel(time=[2, 1])`. The store was then replaced by one of 2 to 4 January, of the same shape and packing.
The job gave the cells of the 4th and the 3rd under the dates of the 3rd and the 2nd, as xarray itself does.

**Cause.** Every date that the script has kept is still in the store, so only their positions could show the change. Those are known for slices and formulas, but not for a graph that is left to Dask.

**Fix.** Blockwork watches the step in which xarray loads the coordinates of a file's dimensions, and keeps a digest of each beside the array that was opened. A job compares those with the file's.
So it no longer matters what the script has done to the cells or to its own coordinates. [An opening that Blockwork did not see](a-store-opened-before-the-import-is-judged-by-its-dates.md) is still judged by values.

**Test.** `test_moved_coordinates.py::test_new_cells_never_get_old_dates`,
`test_moved_coordinates.py::test_a_store_that_was_opened_before_the_import_is_compared_too`, and for what must pass, `test_moved_coordinates.py::test_a_store_that_has_only_grown_is_not_taken_for_another`

**Review.** A reviewer opened unchanged files in 1,866 ways, with odd types, packings and calendars of their coordinates. Only [coarsely decoded dates](coarsely-decoded-dates-are-refused-as-replaced.md) were refused.
A change was missed [after `Job.like`](dates-that-move-after-job-like-are-missed.md), and [with xarray 2025.1.1](an-older-xarray-gets-the-old-dates.md). All three are fixed. A warning that xarray gives as it decodes a coordinate now names Blockwork's wrapper, and not the script's line.

**Cost.** Importing Blockwork wraps one private function of xarray. A script that rewrites a store's coordinates must open the store again, even if it has given its own array the same ones.
