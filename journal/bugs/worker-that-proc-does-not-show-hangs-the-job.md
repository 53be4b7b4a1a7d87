# A worker that /proc did not show hung the job

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** After a pause of 3 s, it got no message from its node again.

**Cause.** A failed read of /proc counted as its death.

**Fix.** The node asks `waitid`.

**Test.** `test_host_limits.py::test_a_paused_worker_is_not_taken_for_dead_while_proc_cannot_be_read`

**Cost.** None.
