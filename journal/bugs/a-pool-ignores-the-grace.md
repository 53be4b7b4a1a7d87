# A pool gave its machines 22 s to leave, whatever the job's `--grace`

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A review of the exceptions to the promises. It had been listed as a limit, and broke promise 60.

**How it showed.** With `--grace 30` and a long round, `blockwork pool` exited 23 s after SIGTERM, while its machines were still waiting for their last commit.

**Cause.** The command waited for the default grace, and did not know the job's.

**Fix.** It reads the grace from the status of the pool's latest job, as `blockwork slurm` does. A pool's machine also takes SIGUSR1 as a notice.

**Test.** `test_grace.py::test_a_pool_gives_its_machines_the_grace_of_their_job`.
