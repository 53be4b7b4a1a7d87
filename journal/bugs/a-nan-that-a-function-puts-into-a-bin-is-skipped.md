# A NaN that a function of `apply` put into a bin was skipped

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** [An independent check of the calls on xarray](../reviews/calls-on-xarray.md).

**How it showed.** `a.where(a < 7).groupby_bins(a, edges).sum(skipna=False)` with `combine="sum"` gave the sum of the other blocks, where xarray gives NaN.

**Cause.** xarray fills an empty bin with NaN, so `combine` skipped those. A block whose input had gaps was computed again without them, which showed whether they had made the NaN. Nothing showed that for a NaN of the function's own.

**Fix.** Bins are no exception any more: a NaN that meets a value is refused, unless `combine` is `"nansum"` or the like. That deletes the second computation.
We had shunned this, since the ordinary sum in classes of density now needs that word. But we found nothing exact that spares it. The two kinds of NaN have the same bits. Looking for `skipna` in the function's code would miss `.reduce(np.sum)`.
Computing each block again beside a block that has a value in the bin would be exact, but takes a second job and a call for each such pair.

**Test.** `test_apply.py::test_a_nan_of_the_functions_own_is_not_taken_for_an_empty_bin`

**Cost.** Sums over `groupby_bins` need `combine="nansum"`, and the refusal says so. Two tests of such sums now give that word.
