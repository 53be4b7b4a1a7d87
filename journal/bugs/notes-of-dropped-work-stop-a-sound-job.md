# A machine's notes of work that had been dropped stopped a sound job

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A file was changed, and two of three machines were given `--from-start` while the third was down. At the next plain resume the third was refused for that change, and had the others refused too.

**Cause.** A machine that had been away could not tell that the work which its notes describe was gone.

**Fix.** Once `--from-start` has changed the record, it leaves the dropped version beside the ledger. A machine that finds a change drops its notes if it has seen no later version, and has not been a member since. The older register `from-start-*` would not do: it is written before the record changes, and its writer may die in between. If the writer dies before the new one is written, the machine is refused as before.

**Test.** `test_resuming_on_nodes.py::test_a_changed_job_passes_from_the_start`

**Review.** The first case passes. With the ledger in etcd and in a bucket, the machine that was away was accepted, and the answer was right. With etcd it was still refused after one more change to the file.

**Cost.** New registers, `started-over-*`. They are read only by a machine that has found a change, or that ignores `--from-start`.
