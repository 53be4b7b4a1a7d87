# With the ledger in etcd, the resume of a failed or finished job never ended

Group: scripts. Kind: hang. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With input in files, `resume` of a failed job and `resume --from-start` of a finished one waited for ever.

**Cause.** The node started from a record that had been read before the launcher removed the outcome, and so took the job for ended.

**Fix.** The node is given the newer of the two records.

**Test.** `test_node.py::test_a_finished_job_in_etcd_starts_again`

**Cost.** None.
