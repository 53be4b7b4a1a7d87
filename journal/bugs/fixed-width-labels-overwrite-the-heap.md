# A coordinate of fixed-width strings overran the heap

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A sound file with 100 names of stations was refused as damaged. A hostile one could write as far as it liked.

**Cause.** `nc_get_var_string` of NetCDF 4.9.0 makes room for one such string, and reads them all.

**Fix.** Such labels are read through HDF5, and are compared with those of other files like any others.

**Test.** `test_headers.py::test_labels_of_a_fixed_width_are_read_and_compared`

**Cost.** None.
