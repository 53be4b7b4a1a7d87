# A start was taken for begun before it had passed over a lost one

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix](a-restored-jobs-dir-needs-from-start-twice.md) that brought it. It broke promise 62.

**How it showed.** After `--jobs-dir` had been restored from a backup, a `--from-start` failed when it had marked its own start as begun, but not yet the lost one before it.
Given again, it ran the program and left the lost one unmarked. So the directory still named the backup's start as the latest, for any other machine and any later resume.

**Cause.** Starts are counted up to the first without a mark, but `SequenceDir::has_begun` looked only for the start's own.

**Fix.** A start has begun once that count has reached it.

**Test.** `test_sweeps.py::test_a_start_that_fails_before_it_has_passed_over_the_lost_one_has_not_begun`

**Cost.** None.
