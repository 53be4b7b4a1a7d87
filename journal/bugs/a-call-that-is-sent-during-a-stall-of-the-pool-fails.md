# A call that is sent while all of a pool's machines are stalled fails

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** The machines were stopped for 6 s. A call that was sent meanwhile exited with 1, and said that the pool had no machines left. So did one that was waiting for another client's job. Neither had run.

**Cause.** A client that has seen no sign of life takes the pool for dead.

**Fix.** Each machine locks one byte of the pool's file `seat-locks`. The system keeps that lock for a stalled process, and drops it for a dead one. A client waits, and says so, while any seat is locked. A longer timeout would only have moved the limit.
A client that has seen a sign of life waits in any case. On a file system without locks between hosts, that is all the evidence there is.

**Test.** `test_pool_clients.py::test_so_do_those_that_come_during_the_stall`, and `test_but_not_once_the_stalled_machines_have_been_killed`.

**Cost.** One more file in a pool's directory. If a whole host dies, a client waits until the file server drops its locks. That was not tried on NFS.
