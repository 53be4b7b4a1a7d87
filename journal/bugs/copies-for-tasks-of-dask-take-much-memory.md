# The copies for the tasks of Dask took much memory

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that makes them](a-task-that-changes-its-argument-is-applied-again.md).

**How it showed.** Sixty delayed tasks each took one snapshot of an array of 30 MB. A worker needed 2 GB, where it had needed 200 MB. For one level of a chunk of 400 MB, a worker copied all of it.

**Cause.** Each result was a view that kept its own copy of the whole array alive. A chunk was copied before it was sliced.

**Fix.** Such a view is copied out. A chunk that is only sliced is copied after that.

**Test.** `test_xarray.py::test_a_small_part_does_not_keep_a_large_copy_in_memory`

**Cost.** None.

**Review.** A reviewer doubled in place after ten kinds of slice of persisted, masked and delayed chunks. Every sum was right.
