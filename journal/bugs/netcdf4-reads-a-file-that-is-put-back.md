# netCDF4 reads another version of a remote file unnoticed, if that is put back in time

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The developer of [an earlier fix](resume-publishes-what-netcdf4-read-from-another-version.md), by reading.

**How it showed.** A callback read a variable of `netCDF4.Dataset(url)` while the server had another file. The old one was back, with its ETag and date, before the next check. The job ended with status 0.

**Cause.** The library makes its own requests, and its variables cannot be sent to the reading process.

**Fix.** A worker wraps the function with which netCDF4 begins each read, and compares the file there too. As with other libraries, a file that is replaced and put back within one read is not seen.

**Test.** `test_remote.py::test_another_version_of_a_file_that_a_library_reads_is_not_taken_for_data[netCDF4]`

**Review.** A reviewer read 600 single cells of a remote file in a callback. The answer was the same, with 631 requests for 30 before the fix. Read such a variable by slabs.

**Cost.** One more request for each read.
