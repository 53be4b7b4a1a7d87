# A full disk crashed the writer of NetCDF

Group: output. Kind: crash. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Without `fallocate`, or after any failed write, the program ended with SIGSEGV.

**Cause.** HDF5 crashes at exit over a file that it could not close.

**Fix.** We close the library at exit in its place, and only if nothing has failed.

**Test.** `test_publishing.py::test_a_full_disk_does_not_crash_the_writer_of_netcdf`

**Cost.** HDF5 no longer closes the files that a failing program has left open.
