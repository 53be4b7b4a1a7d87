# A finished job's old result was given after a change to a dead machine's file, or to another machine's variable

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** The developer of [the fix by which machines share their notes](a-finished-jobs-notes-were-known-to-one-machine.md).

**How it showed.** One machine read a file, and died after a commit. The other finished the job. The file was corrected, and a resume printed the old answer with status 0.
So it did after a change to a variable of the environment that only the other machine's callbacks had read.

**Cause.** Notes were shared only at the job's end. Those of variables were passed over, since each machine may have its own value.

**Fix.** A launcher shares its new notes after each commit (`InterimNotes`). They stand in for the last notes of a machine that has left none.
Each part has its epoch, and a machine reads only those since its own first epoch, which `--from-start` drops with its other notes. Listings and absent files are left out, since a callback may be about to make such a file.
Each launch also notes short hashes of its own environment, but for the variables of the login and the batch system. Another's variable counts unless this machine has all along had another value. [Some cases are left](a-finished-job-is-refused-only-where-its-file-was-read.md).

**Test.** `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each`.

**Review.** A reviewer ran a job that reads a new file in each round. It outlived an etcd that was paused five times, and a bucket that reset or stalled requests. With etcd paused or dead, SIGTERM ended it within 19 s.
Five variables of which each machine had its own value, such as `SLURMD_NODENAME` and `LOCAL_RANK`, refused no resume under `--jobs-dir`; Slurm itself was not run.
On a slow bucket, [a resumed launcher was late to stop](sharing-notes-keeps-a-launcher-from-stopping.md), which is fixed. A ledger's directory that others may write to for a moment while the job runs can end it with status 2, and the remedy.

**Cost.** New registers, `interim-*`: one synced write by a launcher after each commit before which its callbacks had read something new. The job does not wait for it. A resume of a finished job reads all those of each member without last notes.
`noted-dependencies` grows by about 25 bytes for each variable in each launch. If a machine dies just after the job has overwritten a file that it had read, a later resume of the finished job needs `--unchanged`.
