# Under Slurm, a finished job's old result was given although its file was gone, or one node had refused it

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix by which machines share their notes](a-finished-jobs-notes-were-known-to-one-machine.md), on a real Slurm.

**How it showed.** Each block had read its own file. One was removed, or their folder was swapped for an older one, and the finished job was resumed. Three of six resumes printed the old answer with status 0. One of those warned of a node's refusal.

**Cause.** Another machine's note counted only for a file that is here and has been touched since, because each machine may have its own. And `blockwork slurm` took the status of the node that gave the answer.

**Fix.** Slurm's nodes all see the job's directory. So another's note counts in full for any path on that file system. And if the latest job was already done when the call began, a node that has refused it for a change ends the call with status 2 and no answer.
A node that has not got that far when the answer comes is not waited for, which [leaves some cases](a-finished-job-is-refused-only-where-its-file-was-read.md).

**Test.** `test_several_jobs.py::test_under_slurm_a_finished_job_is_refused_until_it_is_vouched_for`, and the one after it.

**Review.** A reviewer resumed finished jobs on three nodes of Slurm, whose callbacks had listed a folder and looked for an absent file, or had made, read and removed a scratch file, themselves or by a program. None was refused.

**Cost.** Such a call now needs `--unchanged` if one node cannot see a file that it had read, as when a disk is not mounted there. In that second case the script's own writing has already been done.
