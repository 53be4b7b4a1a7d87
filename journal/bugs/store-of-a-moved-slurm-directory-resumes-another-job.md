# A store in a Slurm directory that had been moved resumed another job

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** It ran the job that had taken the directory's old name, and printed its answer.

**Cause.** The store's `job.json` has the directory's whole path, and nothing compared the two jobs.

**Fix.** A store that lay in the directory belongs to the one that it lies in now, for `status` too. `resume` and `restart` refuse a store whose directory has another job. `status` of a store on a node's own disk still reads the ledger under the old name.

**Test.** `test_slurm.py::test_a_store_that_was_moved_resumes_its_own_job`, and `test_a_store_on_a_node_does_not_resume_the_job_that_has_taken_its_directory`

**Cost.** None.
