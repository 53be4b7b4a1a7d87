# A file of a few kilobytes took all memory

Group: input. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** One had 2^32 time steps, and another a cycle of HDF5 groups.

**Cause.** Lists had an entry for each step, and the NetCDF library follows a cycle for ever.

**Fix.** A file is refused if it has over 2^24 steps and fewer bytes than that. Reading a header may take 768 MB at most.

**Test.** `test_contradictions.py::test_a_small_file_does_not_take_all_memory`

**Cost.** A Zarr store of over 2^24 time steps cannot be joined.
