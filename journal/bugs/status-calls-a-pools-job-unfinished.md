# Status calls a pool's finished job unfinished

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** After a census had ended well, `status POOL` said that its program was not done, and advised a resume.

**Cause.** It took the job for Slurm's, whose command removes the last result on success.

**Fix.** A pool's job cannot be resumed, so status never says that of one.

**Test.** `test_pool_clients.py::test_a_client_cancels_only_the_job_that_it_means`.

**Cost.** None.
