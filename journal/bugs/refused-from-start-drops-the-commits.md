# A `--from-start` that was refused had dropped the commits of all jobs

Group: scripts. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Under Slurm, the resume was refused for a changed setting. With the setting put back, a plain resume began at round 0.

**Cause.** Slurm's command changed the ledger, and each machine began the new start and deleted stores, before any had compared its job with the one that was there.

**Fix.** Those only choose the next start. The first job's launcher begins it, after it has compared the store's and the ledger's fingerprints: it changes the ledger, and then writes `begun`. No machine works on a start before that.

**Test.** `test_from_start.py::test_a_from_start_that_is_refused_keeps_the_commits`, and `test_several_jobs.py::test_a_from_start_under_slurm_that_is_refused_deletes_nothing`

**Review.** A reviewer stopped a `--from-start` under Slurm before its first job. It named `resume --from-start`, which computed both jobs again; a plain resume kept the first one's result.

**Cost.** The shared directory has other files. A Slurm call that is stopped before a node has reached its first job has dropped nothing, and prints `resume --from-start`.
