# `reduce` repeated an unreduced variable along the quantiles

Group: library. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** An independent check of the calls on xarray and Dask, at 66255f74.

**How it showed.** With a list as `q`, a Dataset's map of basins gained the dimension `quantile`. In xarray it does not.

**Cause.** Quantiles were treated like a list of statistics.

**Fix.** Only a list of statistics adds its dimension to such a variable.

**Test.** `test_reduce_by.py::test_a_variable_without_the_reduced_dimension_gains_no_quantiles`
