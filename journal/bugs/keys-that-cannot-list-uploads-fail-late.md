# Keys that may not list uploads failed a job only at its end

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the output, by reading.

**How it showed.** Without `s3:ListBucketMultipartUploads`, a job with a CSV or a NetCDF file in a bucket did all of its work and then exited with status 1.

**Cause.** Only the writer needs that right, and nobody tried it earlier.

**Fix.** Each launcher tries it before the job starts.

**Test.** `test_publishing.py::test_keys_that_may_not_list_uploads_are_refused_before_the_job_starts`

**Cost.** One request from each machine.
