# From another host, status called a running job paused if the ledger was slow

Group: progress. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer who [checked the promises](../reviews/promises-at-c3405da.md), with 300 ms for each request to an S3 ledger.

**How it showed.** It said that nothing was running, and advised a resume.

**Cause.** A read that timed out was taken to show that the status had not changed.

**Fix.** Only reads that were answered count, and they must lie far enough apart for a write to come between. Otherwise status says that the ledger does not answer.

**Test.** `test_s3_ledger.py::test_status_does_not_take_a_slow_ledger_for_a_stopped_job`

**Cost.** On such a ledger, status cannot tell that a job has stopped.
