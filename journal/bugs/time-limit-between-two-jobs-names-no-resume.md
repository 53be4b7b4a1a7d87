# A time limit between two jobs named no resume

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `blockwork slurm` said only that srun had been terminated.

**Cause.** It looked at the latest job, which was done.

**Fix.** After a signal it names the resume, unless the program has succeeded or the job has failed.

**Test.** `test_several_jobs.py::test_a_stop_between_two_jobs_under_slurm_names_the_resume`

**Cost.** None.
