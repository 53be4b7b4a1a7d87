# SIGTERM set a job back to its last commit, and the job said that it had saved

Group: progress. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes for progress, by sending SIGTERM to every process of a job whose callbacks run short programs.

**How it showed.** The job was in round 222. It went back to the start, committed round 1, and ended with "after saving".

**Cause.** Since [children obey SIGTERM](children-of-callbacks-outlive-the-job.md), their workers end too. The launcher took any later commit for the one that it had asked for.

**Fix.** If a recovery after the signal leaves the commit short of the round that the job had reached, the launcher says what is saved and what will be done again.

**Test.** `test_child_processes.py::test_a_commit_after_sigterm_has_set_the_job_back_is_not_passed_off_as_saving_it`

**Cost.** None. The work since the last commit is still lost in such a job, where c3405da saved it.
