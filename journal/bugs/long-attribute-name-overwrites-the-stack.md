# A NetCDF file could overwrite the stack of the process that read its header

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** An attribute's name of 2,000 letters replaced the return addresses with the file's bytes. The NetCDF library also overruns buffers
of its own, as for an array in `_Netcdf4Dimid`.

**Cause.** The library copies the whole name into a buffer that by its documents needs 257 bytes, and it ran with all the user's rights.

**Fix.** The buffer holds the longest name that HDF5 allows, and such an attribute is passed over. For the overruns that remain in the libraries, each
NetCDF-4 file gets a process of its own under seccomp. That can read files, but cannot change one, use the network, start a program or take over 768 MB.
Its parent fetches remote bytes for it, and checks the index that it returns.

**Test.** `test_headers.py::test_an_attribute_with_a_very_long_name_is_passed_over`, `confined_inspection_test.cpp`

**Review.** A reviewer's censuses of NEMO, MITgcm and satellite files were the same as before, and files with 10,000 variables, 500,000 labels or zstd were opened.
One with 13,000 variables was called damaged, probably for the limit on memory.

**Cost.** A fork for each file. Opening 600 small files from Python took 1.4 s in place of 0.2 s on a busy host, or 10 ms of processor time for each.
