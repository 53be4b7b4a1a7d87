# `status` of an earlier version's job showed no commit, or a damaged record

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Both invite `--from-start`, although the earlier build can still resume the job.

**Cause.** The record's layout had changed, and records carry no version.

**Fix.** [A job of an earlier version is refused](refused-upgrade-makes-a-slurm-job-unresumable.md). A new machine with an empty store, on an earlier version's ledger, still says that the record cannot be read.

**Test.** `test_sweeps.py::test_a_job_of_an_earlier_version_is_refused`

**Cost.** None.
