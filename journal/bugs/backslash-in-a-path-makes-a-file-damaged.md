# A NetCDF-4 file with a backslash in its path was called damaged

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the command line.

**How it showed.** `run\1.nc` gave status 2, and "truncated, damaged or not NetCDF".

**Cause.** The NetCDF library turns a backslash into a slash, and so opened `run/1.nc`.

**Fix.** The library is given such a file by its descriptor, under `/proc/self/fd`.

**Test.** `test_contradictions.py::test_a_backslash_in_a_path_does_not_make_the_file_damaged`

**Cost.** None.
