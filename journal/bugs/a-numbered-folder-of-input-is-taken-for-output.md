# New input in `L2` was missed if the job wrote like names in `L3`

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A callback listed `L2/day_*`, or looked for `L2/day_2`, and wrote `L3/day_1`. A day was added. The resume used both values, with status 0.

**Cause.** Paths that differ only in their numbers were one series, and one that the job writes is no input.

**Fix.** An old folder in which the job has written nothing holds input, whatever its name is like.

**Test.** `test_resuming_after_changes.py::test_a_change_that_no_fingerprint_sees_is_right_or_refused`

**Cost.** A resume may need `--unchanged` if only another host has written in such a folder.
