# A job inside a callback never ended

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Its workers aborted and were restarted ten times a second.

**Cause.** A worker cannot be a launcher, and nothing said so.

**Fix.** It is refused.

**Test.** `test_child_processes.py::test_a_callback_cannot_run_a_job`

**Review.** A reviewer ran a job in a process that a callback had forked. It was refused too; at c3405da it had not ended after 20 s.

**Cost.** A new refusal.
