# A callback's own read of declared remote input took another version

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes for input, by reading; the NetCDF case by another.

**How it showed.** A callback read a `rereadable` variable of xarray by `.values`, from a Zarr store or through h5netcdf. The server had another version just then, and the old one afterwards. The job was not refused.

**Cause.** What the engine watches was left to its last check, although these reads pass the engine by.

**Fix.** After such a read, the ETag of each chunk, or of the file, is compared with the one that the engine saw.

**Test.** `test_remote.py::test_another_version_of_a_chunk_that_the_engine_has_listed_is_not_taken_for_data`, `test_another_version_of_a_file_that_a_library_reads_is_not_taken_for_data[h5netcdf]`

**Review.** A reviewer had callbacks take `.values` of unchanged input on a web server: sparse Zarr 2 and 3, and NetCDF. None was refused, and the sums were right.

**Cost.** One more request for each chunk, or each read of a file, that a callback makes for itself. `block.read` of what the engine can read makes none.
