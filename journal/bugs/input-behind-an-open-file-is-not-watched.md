# Input that xarray had from an open file was not watched

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** `xr.open_dataset(open("sst.nc", "rb"))` was corrected in place during a job, or before its resume. The output had old and new cells, with status 0.

**Cause.** Such a file counts as local, but only a path that was given as text was stamped.

**Fix.** The path is taken from the file's descriptor.

**Test.** `test_changed_input.py::test_a_file_that_is_rewritten_during_a_job_is_never_read_by_any_route`

**Review.** A reviewer ran the change during a job that first showed it, which is refused.

**Cost.** None. netCDF4's `file://...#mode=bytes`, which the reviewer saw mix once, was not tried.
