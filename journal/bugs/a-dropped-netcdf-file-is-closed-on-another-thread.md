# A script crashed or hung if it had dropped an open Dataset of netCDF4

Group: library. Kind: crash. Rank: 3. State: fixed.

**Found by.** CI, in which `test_tasks_may_read_their_files_by_any_route[large-netCDF4]` failed once. Its traceback was not kept, so this is the likely cause of that failure, and not a proved one.

**How it showed.** That test passed 400 times in 400 by itself. We then ran it after every other test of the package. It crashed inside the netCDF library twice in the first 1,300, once just after a test that leaves a `netCDF4.Dataset` open.

**Cause.** Such a Dataset is in a cycle, so the garbage collector closes it, on whichever thread next allocates, and under no lock. A call runs some tasks of Dask on threads of the script, and another of those may be inside the library. Plain Dask has the same fault: with three dropped files, 6 of 16 runs crashed or hung, and without them none did. A first script that dropped 60 files and made one call never failed in 24 runs, since Dask turns the collector on again, and the files were closed before any thread began.

**Fix.** One module, `_threads`, gives those threads, and holds every Dataset of netCDF4 while they run. Two of its five callers had also used many threads for tasks that allow only one. The tests collect earlier garbage before each test, since they run plain Dask too. We did not turn the collector off, which lets tasks leak descriptors, nor freeze it, which hides objects from `gc.get_referrers` and can keep a loop of calls from ever collecting. A full collection took 0.2 s.

**Test.** `test_script_threads.py::test_no_thread_closes_a_netcdf_file_that_the_script_has_dropped`

**Cost.** About 20 ms for each array of Dask of which the script computes a part, on a busy host.
