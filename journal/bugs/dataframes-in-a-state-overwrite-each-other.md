# Two DataFrames in one state overwrite each other

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** In pandas 3, `raw` and `raw.rename(...)` became aliases, so that cleaning one changed the other: at once if `load` made them, and otherwise after a death.

**Cause.** Saving a state keeps shared memory shared, but pandas' pickles leave out the references by which it knows to copy before it writes.

**Fix.** Those references are saved and restored, for tables and indexes. A deep copy would have changed a table's layout, and so the last bits of its sums.

**Test.** `test_pickling.py::test_tables_that_share_memory_change_each_other_no_more_than_before`

**Cost.** None.
