# A 503 failed the census's copy of a remote file, or a mean before the job

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that repeats requests](503s-fail-a-job-that-fsspec-reads.md).

**How it showed.** A server answered 503 while h5netcdf read a file for the census's copy, or for the mean in an anomaly. The call failed at once.

**Cause.** In the script's own process, only the requests of Zarr were repeated.

**Fix.** Each slice of the copy is repeated, and so is each result that is computed before the job.

**Test.** `test_web_input.py::test_nor_does_a_503_fail_the_scripts_own_read_of_a_file`

**Cost.** A mean begins again from its first chunk, so a server that fails often can still use up the timeout.
