# `reduce` of a Dataset by its own variable failed after the job

Group: library. Kind: crash. Rank: 2. State: fixed.

**Found by.** An independent check of the calls on xarray and Dask, at 66255f74.

**How it showed.** `bw.reduce(ds, "mean", by=ds.basin)` ran, and then raised a bare `ValueError`.

**Cause.** A grouping variable was set aside only if `by` named it as text.

**Fix.** The name of a DataArray counts too.

**Test.** `test_reduce_by.py::test_a_dataset_is_grouped_by_its_own_variable`
