# A server that answers a range of a whole object with status 200 was refused

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check.

**How it showed.** A census of a Zarr store said that the server did not send the range that was asked for, although it had been sent just those bytes. A NetCDF file of 64 to 256 KB was refused too.

**Cause.** Three places demanded status 206, and the body of any other answer to a range was cut off after 64 KB.

**Fix.** Status 200 is taken if the range begins at the first byte, the body is no longer than the range, and the version is the expected one. `Attempts` gives it to all callers as a range.

**Test.** `test_other_web_servers.py::test_the_catalog_is_that_of_the_local_file`, `test_other_stores.py::test_a_bucket_may_answer_a_range_of_a_whole_object_with_status_200`
