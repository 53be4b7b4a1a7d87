# A version that was kept beside an output matched the patterns of later jobs

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes of output, from a lead. [Keeping what `finish` has changed](edit-during-finish-is-replaced-later.md) brought it.

**How it showed.** A job whose `finish` adds an attribute was run twice. `bw.open("*.nc")` then joined the earlier version to the output, as one more snapshot.

**Cause.** The kept version had the output's ending, as in `displaced-1f2e.nc`.

**Fix.** Its name ends in `.kept`, in a folder and in a bucket.

**Test.** `test_publishing.py::test_a_pattern_for_the_outputs_does_not_match_a_version_that_is_kept`

**Cost.** xarray needs `engine="zarr"` for such a store, until it is renamed.
