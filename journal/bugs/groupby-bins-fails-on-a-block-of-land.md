# `groupby_bins` failed on a block of `apply` that is all land

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Building `apply`. It broke promise 96.

**How it showed.** The job failed with xarray's "None of the data falls within bins", although the function works on the whole field.

**Cause.** xarray raises that error if no value has a bin, and each block is given to the function by itself.

**Fix.** A block that is all land, and on which the function raises that error, gives nothing to the merge. That holds if all of the result lies along the bins. The trial moves on from such a block.

**Test.** `test_apply_labels.py::test_bins_are_summed_although_a_block_is_all_land`
