# A resume published what netCDF4 had read from another version of a remote file

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The developer of the fix for [damaged input in a resume](resume-publishes-what-was-read-from-damaged-input.md), by reading.

**How it showed.** A callback read a variable of `netCDF4.Dataset(url)` while the server had another file. The job rightly gave status 2. Once the old file was back, with its ETag and date, a resume gave 1009 for 9.

**Cause.** Such reads pass Blockwork by, so the file was compared only in the job's last step, after the states had been saved.

**Fix.** A worker compares it before it saves a state.

**Test.** `test_remote.py::test_what_netcdf4_read_from_another_version_is_not_saved_for_a_resume`

**Cost.** One request for each such file and each state that is saved. A file that is replaced and put back between two of those checks was [still not seen](netcdf4-reads-a-file-that-is-put-back.md).
