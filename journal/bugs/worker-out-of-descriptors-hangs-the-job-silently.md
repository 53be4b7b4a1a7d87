# A worker that ran out of descriptors hung the job without a word

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A merge of one round needed more sockets than `ulimit -n` allowed.

**Cause.** Accepting was tried again for ever.

**Fix.** A worker that has had no descriptor to spare for 3 s, or has none when a connection breaks, names the limit and exits. That counts as a crash, so the job goes on elsewhere or fails.

**Test.** `test_host_limits.py::test_a_worker_that_runs_out_of_descriptors_names_the_limit_and_the_job_ends`

**Cost.** None.
