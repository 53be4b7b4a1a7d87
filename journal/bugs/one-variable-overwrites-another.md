# A task that changed its chunk changed another variable

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the calls on xarray and Dask, at 66255f74.

**How it showed.** A Dataset had `sst`, and a second variable whose task set NaN to 0 in place. `compute` wrote `sst` with 0 on land.

**Cause.** A block's variables share what is read, and Dask's tasks were given that buffer.

**Fix.** Shared buffers are read-only, and a task gets a copy of any chunk that is.

**Test.** `test_dask_steps.py::test_a_task_that_changes_its_chunk_leaves_other_variables_alone`

**Cost.** One copy of each chunk that goes to a task, in a call with several variables.
