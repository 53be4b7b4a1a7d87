# The census of one level of a Dataset took its snapshots for levels

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** MITgcm's `U(T, Z, Y, X)` counts `T` in seconds from no date. The census of `isel(Z=0)` gave 51 eddies in one snapshot, for 137 in four.

**Cause.** The first of four axes is time, but that of three is depth unless it says otherwise. The copy did not pass on that there had been four.

**Fix.** The copy marks the axis as time if the field was stored with four axes, and this one was the first, is unlimited or has units of time. After arithmetic only the units can tell.

**Test.** `test_census_datasets.py::test_a_level_or_a_snapshot_that_is_picked_keeps_the_meaning_of_the_other_axis`

**Review.** A reviewer picked a level and a snapshot of MITgcm's files, and a snapshot of NEMO's and of altimetry, with the answers of 5b6c6f27. But [a store with depth first](a-snapshot-of-a-file-with-depth-first-takes-depth-for-time.md) had become wrong.

**Cost.** None. An axis with no coordinate, or with none of these signs, was [still taken for depth](one-level-of-a-dataset-takes-records-for-depth.md).
