# The census of one snapshot of a store that has depth first took its levels for snapshots

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for a surface slice](census-of-a-surface-slice-takes-time-for-depth.md), which brought it.

**How it showed.** `isel(time=0)` of velocities that are stored as `(Z, time, y, x)` gave another catalog than `isel(time=[0])`, with status 0. Before that fix it had one snapshot.

**Cause.** The first of the four stored axes was taken for time, though the axis that had been picked said that it was.

**Fix.** The order decides only if the picked axis is not time by its name or its dates.

**Test.** `test_census_datasets.py::test_a_snapshot_of_a_file_that_has_depth_first_keeps_its_levels`

**Cost.** None.
