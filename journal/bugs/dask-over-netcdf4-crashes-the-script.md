# A Dask array over a variable of netCDF4 sometimes crashed the script

Group: library. Kind: crash. Rank: 3. State: fixed.

**Found by.** A test that failed now and then.

**How it showed.** `bw.reduce(dask.array.from_array(variable, 2).astype("float64"), "max")` ended with a segmentation fault, or "NetCDF: HDF error", in 4 of 150 runs.

**Cause.** Small results are computed before the job, on a pool of threads. netCDF4 is not safe for threads, and `from_array` takes no lock unless it is asked to.

**Fix.** A graph that holds such a variable is computed on one thread. One that `inline_array=True` hides in a task is not seen, and needs `lock=True`, as it does for Dask itself.

**Test.** `test_masks.py::test_a_bare_variable_of_netcdf4_is_read_on_one_thread`

**Review.** Forty reductions over a compressed variable in 100 chunks were all right.

**Cost.** That pass uses one core for such graphs. Those of xarray are not affected.
