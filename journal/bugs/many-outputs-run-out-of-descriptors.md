# A job with hundreds of outputs failed with "Permission denied"

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the output, with 365 NetCDF files.

**How it showed.** Under the usual limit of 1,024 open files the job failed once it was done, and gave the wrong reason.

**Cause.** Each output holds a few descriptors until all are published, and only the nodes raised their soft limits.

**Fix.** The launcher raises its own too, if the outputs would take much of it.

**Test.** `test_publishing.py::test_a_job_may_have_more_outputs_than_the_soft_limit_of_open_files_allows`

**Cost.** The program keeps the higher limit.
