# On etcd, a script's second call of the library was always refused

Group: scripts. Kind: broken promise. Rank: 1. State: fixed.

**Found by.** A reviewer of the core.

**How it showed.** With `--jobs-dir` and no fault, every machine said that the ledger belongs to another program.

**Cause.** Between jobs, machines agree on their input through the first job's ledger. The record that was read over that connection was given to the second job's node.

**Fix.** The connection is used for the record only if it was opened for that job.

**Test.** `test_between_jobs.py::test_a_second_call_on_etcd_does_not_start_from_the_first_ones_record`

**Cost.** None.
