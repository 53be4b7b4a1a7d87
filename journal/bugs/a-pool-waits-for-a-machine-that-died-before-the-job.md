# A pool's job waits for ever for a machine that had died before it

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** One of two idle machines was killed, and a second later a job was sent whose input was not re-readable. It was still paused after 50 s, in two runs of two.

**Cause.** The job was told of two machines, and does not load what it could not save twice.

**Fix.** If the job waits for that, has run no callback, and the pool has one machine, its client cancels it and sends it again. We did not let such a job begin alone, since it would then do so whenever its second machine is only slow.

**Test.** `test_pool_clients.py::test_a_job_does_not_wait_for_a_machine_that_had_died_unnoticed_before_it`.

**Cost.** If the client has died too, the job waits until it is cancelled.
