# A task of Dask that changes its argument was applied to the same cells several times

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A function that did `cells -= 273.15` went through `apply_ufunc`, over a field that was loaded and then chunked. xarray's mean was 16.8, and that of `bw.reduce` was -119.7. The census of such a Dataset had 141 eddies for 104. A persisted field was affected too, and so was a mean that had been computed before the job.

**Cause.** Dask runs each task once. Blockwork runs it again for each block, halo and pass that needs its chunk, and gave it the arrays that the graph holds.

**Fix.** If a graph has a function that is not known to leave its arguments alone, its layers of arrays in memory give copies. So do the arrays of up to 64 MB that are arguments of `dask.delayed`, or that `dask.optimize` has put inside tasks. [Some others do not](a-task-that-changes-a-large-or-hidden-array-is-applied-again.md).

**Test.** `test_xarray.py::test_a_task_that_changes_its_argument_does_so_once`, `test_so_does_one_under_the_census`

**Cost.** One copy of each such chunk whenever its tasks run.

**Review.** A reviewer doubled in place after slices, lists of indexes, masked chunks, a delayed slice and `dask.optimize`, bare and in xarray. Every sum was right. [The copies could take much memory](copies-for-tasks-of-dask-take-much-memory.md), which is mended.
