# A resume that was refused after an upgrade left a Slurm job that no version could resume

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** With the earlier build put back, `job.json` was said to be damaged.

**Cause.** The new build rewrote that file in its own layout before any node had refused the job.

**Fix.** Every command that acts on a `job.json` of the earlier layout, or reads its ledger, refuses it first with status 2, and names the cause.

**Test.** `test_slurm.py::test_a_job_of_an_earlier_version_is_refused_and_left_as_it_is`

**Cost.** None.
