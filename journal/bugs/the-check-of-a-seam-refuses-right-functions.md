# The check of a periodic seam refused right functions, and could take gigabytes

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [that check](map-overlap-is-wrong-at-the-seam-of-a-whole-dimension.md).

**How it showed.** `cells * basin`, with a mask of the function's own, was refused for its depth. So was an interpolation across a gap far from the seam. A product with a square matrix along 1,000 cells took 2.3 GB, where it had taken 130 MB.

**Cause.** Half a turn also moves the cells under the mask, and cuts a gap in the middle. The made-up dimension was 16 times as long, whatever its length.

**Fix.** A function is refused only if real cells on one side of the seam follow those beyond its depth on the other. With no depth, one that joins the ends by itself passes. The made-up dimension has at most 4,096 cells.

**Test.** `test_likely_mistakes.py::test_a_function_may_have_its_own_mask_along_a_whole_periodic_dimension`, `test_a_long_gap_is_refused_only_if_it_lies_on_the_seam`, `test_a_long_periodic_dimension_is_not_made_longer_for_a_trial`

**Cost.** More calls of a function whose result a turn changes. A stencil that reaches over a quarter of more than 2,048 cells [passes](map-overlap-misses-a-long-reach-in-few-places.md), as it did before the check.
