# A NaN that a function of `apply` puts into a bin is skipped

Group: library. Kind: wrong answer. Rank: 3. State: open.

**Found by.** [An independent check of the calls on xarray](../reviews/calls-on-xarray.md).

**How it showed.** `a.where(a < 7).groupby_bins(a, edges).sum(skipna=False)` with `combine="sum"` gives the sum of the other blocks, where xarray gives NaN.

**Cause.** xarray fills an empty bin with NaN, so `combine` must skip those. A block whose input has gaps is computed again without them, which shows whether they have made the NaN. Nothing shows that for a NaN of the function's own.

**Attempts.** Refusing every NaN in a bin that meets a value would close it. But that refuses the ordinary sum in classes of density, in which most blocks lack some classes.

**To avoid it.** Make empty bins hold 0, and give `combine=operator.add`.

**Test.** `test_apply.py::test_a_nan_of_the_functions_own_is_not_taken_for_an_empty_bin`, which is expected to fail.
