# `reduce` counts 0 in a group without cells, where xarray gives NaN

Group: library. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of the clients and connectors.

**How it showed.** A count by month of a field that lacked February gave 0 for it. That is the true number of cells, but `reduce` is promised to equal xarray.

**Cause.** Counts are integers, and xarray fills absent groups with NaN afterwards.

**Attempts.** Giving NaN was built and taken back. It makes counts into floats, which the blocks cannot write, so a large result had to fit in the script's memory. The script also had to read lazy groups once more, which `test_groups_as_large_as_the_field_are_left_to_the_workers` forbids.

**To avoid it.** Expect 0 for such a group.

**Test.** `test_statistics.py::test_the_count_of_a_group_without_cells_is_xarrays`

**Cost.** None.
