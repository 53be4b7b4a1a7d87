# A NetCDF result in a bucket could not be the input of the next call

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** The check of the promises.

**How it showed.** `bw.quantile(bw.reduce(u, "mean", "time", output="s3://bucket/mean.nc"), 0.5)` was refused on separate machines, and on one computer the script could not be resumed.

**Cause.** Each process downloads such a result, and the time and inode of its copy went into the next job's fingerprint.

**Fix.** The copy's time is made from the object's URL and version, and so is the same everywhere. The copy is private to its process, and is no longer among the files that the engine watches.

**Test.** `test_resumed_input.py::test_a_job_that_reads_a_netcdf_result_in_a_bucket_is_resumed_after_a_kill`, and the two after it.

**Review.** The first case passes. A resume is refused if the object was replaced and only a callback's closure holds the array. A census of two such results finds as many eddies as one of the original file, and its script can be resumed. It needs `stagger=`, and on separate machines it is refused, as any Dataset is that a script has put together.

**Cost.** None.
