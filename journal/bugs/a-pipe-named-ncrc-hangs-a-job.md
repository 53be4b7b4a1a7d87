# A named pipe called `.ncrc` hung a job that writes NetCDF

Group: security. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for security.

**How it showed.** With a named pipe as `.ncrc`, `.daprc` or `.dodsrc` in the working directory, the writer never returned. A colleague can make one in a shared folder.

**Cause.** The NetCDF library reads its settings from there at its first use. Only the reader of headers told it not to.

**Fix.** The writers tell it not to if one of those is a pipe, a device or a socket. They do not always, since a script may share the library and need its settings for OPeNDAP.

**Test.** `test_security.py::test_a_pipe_in_place_of_netcdfs_settings_hangs_nothing`

**Review.** A reviewer read the change, and saw no fault in it.

**Cost.** None. A pipe that is made between the check and the library's first use still hangs it.
