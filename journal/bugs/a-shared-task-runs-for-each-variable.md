# A task that two variables share ran once for each

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the calls on xarray and Dask, at 66255f74.

**How it showed.** A field with random noise, in Celsius and in kelvin, came from two draws. They disagreed by 4 degrees.

**Cause.** Each variable had its own optimized graph, and its own call of Dask.

**Fix.** In `compute` and `apply`, the variables that are left to Dask have one graph and are cut into the same slabs. Each slab is one call of Dask. Small arrays from `dask.delayed` are computed together too.
Our first attempt used `dask.optimize` on all of them, and still drew twice, since that optimizes each array by itself.
A task whose chunk two blocks need still runs in both, so like a callback it must not draw from an unseeded generator.

**Test.** `test_dask_steps.py::test_a_task_that_variables_share_runs_once`
