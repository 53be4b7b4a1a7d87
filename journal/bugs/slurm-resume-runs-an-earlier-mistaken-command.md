# The resume ran a mistyped command that had first been given with that `--dir`

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The job that the corrected command had begun could not be resumed.

**Cause.** `job.json` was written only once.

**Fix.** It is written anew for as long as the ledger is empty.

**Test.** `test_slurm.py::test_a_resume_does_not_run_a_mistake_that_never_began`

**Cost.** None.
