# A call that runs no job fails on a pool

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of the pool. It breaks promise 148.

**How it showed.** `compute(append_dim=)` with nothing new raised `bw.JobFailed`: "the job has ended without a result". On the client's own host it returns the record.

**Cause.** The client expects the result of a job, and this call returns without running one.

**Fix.** A program that ends well on a pool without having come to any job is done. An append also [stands in for its job](a-script-is-not-resumed-just-after-an-append.md) now.

**Test.** `test_resuming_series.py::test_an_append_with_nothing_new_gives_the_record_on_a_pool_and_on_one_of_two_nodes`.

**Cost.** None.
