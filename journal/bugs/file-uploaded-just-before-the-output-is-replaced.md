# A file that is uploaded to an output's key in the last moment is replaced

Group: output. Kind: lost data. Rank: 3. State: open.

**Found by.** A tester of the fixes of output, by uploading it from a proxy just before the writer's last request.

**How it showed.** The key had the census's catalog, and the file was gone.

**Cause.** The writer completes its multipart upload without a condition.

**Attempts.** None was built. Left to try: complete it with `If-Match` on the ETag that was checked, or with `If-None-Match`, and check again after a refusal. Servers that refuse such conditions must go on working.

**To avoid it.** Upload nothing to the key of a running job's output, or let the bucket keep versions.

**Test.** `test_publishing.py::test_a_file_that_is_uploaded_at_the_last_moment_stays`

**Cost.** None.
