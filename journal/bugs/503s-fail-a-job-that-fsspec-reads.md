# A few seconds of 503s failed a job whose store was read by fsspec

Group: input. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A store that was opened with a header of its own answered 503 for 5 s. The job failed at once, and blamed a block.

**Cause.** The reading process made each request once. fsspec also turns a failure to ask about a file into FileNotFoundError, which was taken for an absent chunk.

**Fix.** A request that meets a status of 429 or over 499, or a broken connection, is repeated for as long as the engine would repeat its own.

**Test.** `test_web_input.py::test_503s_do_not_fail_a_job_whose_store_fsspec_reads`

**Review.** A reviewer reran the case, which passed, and tried a file that h5netcdf reads. A repeated opening [hung](a-repeated-opening-by-h5netcdf-hangs.md), and [the script's own reads](a-503-fails-the-copy-of-a-remote-file.md) were not repeated. Both are fixed. Such a file is opened again from the start, so a server that fails two requests in five can still fail the job.

**Cost.** A server that stays down fails such a job only after the timeout for input.
