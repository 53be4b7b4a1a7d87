# A store that was opened before Blockwork was imported can get its old dates

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The developer of [the fix that notes a store's coordinates as it is opened](moved-dates-escape-a-graph-that-dask-computes.md), as its limit.

**How it showed.** A script opened a rolling forecast and took `isel(time=[2, 1])`. The store moved on by a day, and only then did the script import Blockwork. The job gave the new cells under the old dates, as xarray itself does.

**Cause.** Without a note of the opening, the script's own coordinates are compared with the store's by value, which misses this and can refuse a lag. That also holds for a coordinate that is not a dimension's, and for a deep copy of an array without Dask. Labels of text are not compared at all.

**Attempts.** xarray keeps no record of when it opened a store. To refuse every such opening of a recent or remote store would refuse notebooks that import Blockwork in a later cell, which give right answers.
No exact fix is possible. A script that opens the store after it has moved on, and then gives the snapshots the dates of the day before, as for a lag, holds the same arrays and finds the same files, and its answer is right.
Only the order of the opening and the move tells the two apart, and no code of Blockwork ran at either.

**Fix.** Openings are no longer watched, so the order of imports makes no difference. Unless its files are older than the process, an array must have the coordinates that they now hold at its positions, or another array on the same opening must; see [the design](../declared-input.md). A lag by exactly the step by which the store then moves is the same object as a slice of the new store, if the script has let go of what it opened. No reader can tell those apart, so that is no bug.

**Test.** `test_moved_coordinates.py::test_a_store_that_was_opened_before_the_import_is_compared_too` and `test_moved_coordinates.py::test_new_cells_never_get_old_dates`
