# A file that is uploaded to an output's key in the last moment was replaced

Group: output. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes of output, by uploading it from a proxy just before the writer's last request.

**How it showed.** The key had the census's catalog, and the file was gone.

**Cause.** The writer completed its multipart upload without a condition.

**Fix.** It does so on the condition of the ETag that it has checked, and checks again after a refusal. A server that refuses or ignores such conditions is served as before.

**Test.** `test_publishing.py::test_a_file_that_is_uploaded_at_the_last_moment_stays`

**Review.** A reviewer replaced a NetCDF file twice under each of 14 keys, most with odd characters, which worked. The race itself was only read.

**Cost.** Two more requests for each file.
