# A reader that is not safe for threads ran on many, although the script had turned them off

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer.

**How it showed.** With `dask.config.set(scheduler="synchronous")` and a delayed reader that seeks in one open file, `bw.reduce(field - field.mean("time"), ...)` had nearly all cells wrong. With netCDF4 in the reader, it crashed.

**Cause.** Small results are computed before the job on a pool with a thread for each core, whatever Dask was set to use. So was the census's copy beside a cluster.

**Fix.** Both use several threads only if Dask itself would use its own pool, and no more than `num_workers`.

**Test.** `test_masks.py::test_one_thread_computes_for_a_script_that_has_turned_off_those_of_dask`

**Review.** A reviewer reran the first case, and added a test of the census's copy under the synchronous scheduler and under a script's own: `test_census_datasets.py::test_one_thread_makes_the_copy_for_a_script_that_has_turned_off_those_of_dask`. Nothing was found. No cluster of Dask was tried.

**Cost.** Beside a cluster of Dask, or any other scheduler, those two passes use one core.
