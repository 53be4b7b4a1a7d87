# A job missed a shard that had been absent when the script looked

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A job counted 1,800 cells for 2,400.

**Cause.** Workers inherited the script's cache of shard indexes, which remembered absence.

**Fix.** An index counts only in the process and under the listing in which it was read, and each job lists afresh.

**Test.** `test_changed_input.py::test_a_shard_that_was_absent_at_a_glance_is_seen_by_a_later_job`

**Cost.** None.
