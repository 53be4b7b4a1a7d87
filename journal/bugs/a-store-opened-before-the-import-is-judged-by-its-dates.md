# A store that was opened before Blockwork was imported can get its old dates

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** The developer of [the fix that notes a store's coordinates as it is opened](moved-dates-escape-a-graph-that-dask-computes.md), as its limit.

**How it showed.** A script opened a rolling forecast and took `isel(time=[2, 1])`. The store moved on by a day, and only then did the script import Blockwork. The job gave the new cells under the old dates, as xarray itself does.

**Cause.** Without a note of the opening, the script's own coordinates are compared with the store's by value, which misses this and can refuse a lag. That also holds for a coordinate that is not a dimension's, and for a deep copy of an array without Dask. Labels of text are not compared at all.

**Attempts.** xarray keeps no record of when it opened a store. To refuse every such opening of a recent or remote store would refuse notebooks that import Blockwork in a later cell, which give right answers.
No exact fix is possible. A script that opens the store after it has moved on, and then gives the snapshots the dates of the day before, as for a lag, holds the same arrays and finds the same files, and its answer is right.
Only the order of the opening and the move tells the two apart, and no code of Blockwork ran at either.

**To avoid it.** Import Blockwork before you open anything, or open the store again.

**Test.** `test_changed_input.py::test_a_store_is_watched_whatever_the_order_of_the_imports[opened first]`
