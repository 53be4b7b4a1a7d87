# An anomaly had the mean of one version of a store and the cells of another

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** Ten was added to all cells of a store between `Job.like(sst - sst.mean("time"))` and `run()`. The largest anomaly was 10.63 for 0.63, with status 0.

**Cause.** The mean is computed as soon as the field is translated, but the job listed the store only when it began.

**Fix.** What lies beneath such a result is [watched from before it is read](census-does-not-watch-what-it-copies.md), and is compared once the job has made its own listing.

**Test.** `test_changed_input.py::test_a_mean_that_is_computed_before_the_job_is_of_the_jobs_own_input`

**Review.** A reviewer reran the case, which passed. A store that was appended to between `Job.like` and `run` was refused, as it was before the fix.

**Cost.** Two more listings of those arrays. If one has changed in any chunk, the job must be made again.
