# `gather` renumbered the keys of groups that count from 0

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the clients and connectors, at 66255f74.

**How it showed.** Each block gave `groupby(basins).sum()`, with the basins 0, 1 and 2. The gathered rows were numbered 0 to 11.

**Cause.** An index was taken for row numbers by its values.

**Fix.** Only pandas' default index is, which is an unnamed `RangeIndex`.

**Test.** `test_plan.py::test_a_gather_keeps_keys_that_count_from_0`
