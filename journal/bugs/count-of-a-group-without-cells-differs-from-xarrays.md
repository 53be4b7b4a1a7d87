# `reduce` counts 0 in a group without cells, where xarray gives NaN

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A count by month of a field that lacked February gave 0 for it. That is the true number of cells, but `reduce` is promised to equal xarray.

**Cause.** Counts are integers, and xarray fills absent groups with NaN afterwards.

**Fix.** Where a group may be empty, the blocks count in doubles (`Statistic::count_or_nan`), which are NaN for such a group as sums are. A result for the script is made integers again if it has no NaN.
A first attempt put the NaN in afterwards, in the script. That needed the whole result in memory, and one more reading of lazy groups.

**Test.** In `test_statistics.py`: `test_the_count_of_a_group_without_cells_is_xarrays`, `test_a_group_without_cells_counts_nan_and_one_without_values_zero` and `test_counts_by_lazy_groups_are_integers_unless_one_has_no_cells`.

**Review.** A reviewer compared 27 counts with xarray's, by months, bins, labels and two groupers, lazy or not, in memory and in outputs. Values and types were equal.

**Cost.** A script that wants 0 needs `fillna(0)`, as with xarray. With lazy groups whose labels or bins are given, an output and `receive` get counts as doubles even if no group is empty.
