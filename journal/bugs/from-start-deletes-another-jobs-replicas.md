# A refused `--from-start` deleted another job's replicas

Group: scripts. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Its `--store` had been used by another program since. It was refused for that, but the other's commit was gone.

**Cause.** Each store of a later job that had a lower start was deleted, whosever it was, before the store was checked.

**Fix.** [A new start is begun only after the checks](refused-from-start-drops-the-commits.md), and a store is void only if it names this program's ledger.

**Test.** `test_several_jobs.py::test_a_from_start_under_slurm_that_is_refused_deletes_nothing`

**Cost.** None.
