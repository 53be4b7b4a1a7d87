# `groupby_bins` fails on a block of `apply` that is all land

Group: library. Kind: broken promise. Rank: 3. State: open.

**Found by.** Building `apply`. It breaks promise 96.

**How it showed.** The job failed with xarray's "None of the data falls within bins", although the function works on the whole field.

**Cause.** xarray raises that error if no value has a bin, and each block is given to the function by itself.

**To avoid it.** Use `bw.histogram`, or divide only time.

**Test.** `test_known_issues_in_python.py::test_bins_are_summed_although_a_block_is_all_land`, which is expected to fail.
