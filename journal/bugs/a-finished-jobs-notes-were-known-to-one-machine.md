# Only one machine knew which file a finished job had read, and another gave the old result

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** A reviewer, on three nodes and under Slurm.

**How it showed.** Each block of a Python job read its own file. The job ended, one file was corrected, and all machines were resumed. One refused. Another printed the old answer with status 0, and `blockwork slurm` did not show the refusal.

**Cause.** Each host notes only what its own workers have read, and gives a finished job's result without waiting for the others.

**Fix.** When the job is done, each machine leaves its notes beside the ledger (`launcher/shared_notes.cpp`). Whoever takes up the result later compares them all, so nobody is waited for.
Machines may have files or copies of their own, so another's note counts only for a file that is here, and was touched after that machine's launch. `--unchanged` waives the notes that no longer hold, for all machines.
A report of a change is now read before a finished job's result too. `blockwork slurm` prints a node's refusal even if the others give an answer. [Some cases are left](a-finished-job-is-refused-only-where-its-file-was-read.md).

**Test.** `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each`. `test_slurm.py::test_a_refusal_is_shown_although_the_others_give_the_answer`.

**Review.** On a real Slurm, an edited file and a new link were each refused in three of three resumes. [A removed file or a swapped folder gave the old answer](slurm-gives-a-result-that-one-node-has-refused.md) in three of six.
With the ledger in etcd and in S3, and notes of 8,000 files that take several registers, the other machine refused a change, and went on after a restore or `--unchanged`.
A script that writes its files again before the job was resumed unasked; one that only changes them after it needed `--unchanged`. Copies on each node's own disk passed, [unless staged late](a-copy-that-is-staged-late-is-taken-for-a-change.md).

**Cost.** New registers, `noted-*`: one synced write for each machine whose callbacks have read anything. In a resume, each machine reads about two for each member of each finished job, looks at the files that they name, and waits for that job's ledger.
