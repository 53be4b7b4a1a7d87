# A call that runs no job fails on a pool

Group: scripts. Kind: broken promise. Rank: 3. State: open.

**Found by.** An independent check of the pool. It breaks promise 148.

**How it showed.** `compute(append_dim=)` with nothing new raised `bw.JobFailed`: "the job has ended without a result". On the client's own host it returns the record.

**Cause.** The client expects the result of a job, and this call returns without running one.

**To avoid it.** Give `pool=False`.

**Test.** `test_known_issues_in_python.py::test_an_append_with_nothing_new_does_nothing_on_a_pool`, which is expected to fail.
