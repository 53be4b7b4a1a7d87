# `--check` failed on a merge that follows a `merge_along` to the first block

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A developer of the work that is not in the product.

**How it showed.** `--check` ended a sound job with an error. It was found in [the work that is not in the product](../not-in-the-product.md).

**Cause.** It told the runs of a merge apart by each block's count of callbacks, which differs once only some blocks have received a result.

**Fix.** It tells them apart by their step, and then by their order.

**Test.** `python/test_check.py::test_a_merge_after_one_whose_result_only_some_blocks_receive`

**Cost.** None.
