# After an upgrade, a resume passed over the commit and began a new job

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** It ran from round 0 in `job-2`, without a word.

**Cause.** The earlier `job.json` has no position, so its job seemed to be one that the program had skipped.

**Fix.** [A job of an earlier version is refused](refused-upgrade-makes-a-slurm-job-unresumable.md).

**Test.** `test_sweeps.py::test_a_job_of_an_earlier_version_is_refused`

**Cost.** None.
