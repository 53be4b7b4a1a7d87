# `groupby_bins` fails on a block of `apply` whose values all lie beyond the bins

Group: library. Kind: broken promise. Rank: 3. State: open.

**Found by.** Mending [the same failure on land](groupby-bins-fails-on-a-block-of-land.md).

**How it showed.** The job is refused with xarray's "None of the data falls within bins", although the function works on the whole field.

**Cause.** xarray raises that error if no value has a bin, and each block is given to the function by itself.

**Attempts.** Leaving such a block out, as one of land is, could be quietly wrong. The function may group twice, and the block may have values for the second grouping, which the error has cut off. xarray does not raise the error for arrays of Dask if flox is installed, so we tried calling the function again with those. That gave the empty bins. But a function that changes `.values` in place then has no effect, and one such gave -1 for a bin that should have been empty.

**Test.** `test_apply_labels.py::test_and_although_all_values_of_a_block_lie_beyond_them`, which is expected to fail.

**To avoid it.** Add bins that reach to both infinities, as the message says, or use `bw.histogram`.
