# A call that is sent while all of a pool's machines are stalled fails

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** The machines were stopped for 6 s. A call that was sent meanwhile exited with 1, and said that the pool had no machines left. So did one that was waiting for another client's job. Neither had run.

**Cause.** A client that has seen no sign of life takes the pool for dead.

**Attempts.** It is fixed for a client that was already waiting, which has seen such signs (`test_a_client_that_is_queued_waits_for_stalled_machines`). A new one cannot tell a stalled host from a dead one, and a pool that was killed must keep no client waiting. A longer wait would only move the limit.

**To avoid it.** Send the call again.

**Test.** `test_pool_clients.py::test_so_does_one_that_comes_during_the_stall`, which is expected to fail.
