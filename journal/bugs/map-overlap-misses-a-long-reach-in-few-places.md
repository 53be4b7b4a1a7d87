# `map_overlap` passes a function that reaches far beyond a block in only a few places

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A developer of the fixes for the library.

**How it showed.** A function that flags the day a year after a rare extreme flagged nothing, in blocks of 100 days. A plain lag that is longer than a block passes too if the dimensions that stay whole are so large that a line of two million cells does not span it.
At [the seam of a periodic dimension that is whole](map-overlap-is-wrong-at-the-seam-of-a-whole-dimension.md), too little depth passes if the function also uses all of that dimension, as by dividing by its deviation; if it reaches over a quarter of more than 2,048 cells; and for a dilation that fills a very short one.

**Cause.** The function gives the block and the larger block the same wrong values, and made-up values do not set it off.

**Attempts.** Every block is tested against a larger one, and some against long lines. [Gaps are followed to their ends](map-overlap-leaves-a-long-gap-unfilled.md), which closed the case that was first seen.
No complete fix is possible. Blockwork can only call the function, on arrays that fit in a worker. Take a lag that is longer than the longest of those, but shorter than the field: it returns False for every such array, whatever its values.
So does the function that always returns False, and that is right at a depth of 0. No call tells the two apart, so a check must pass both or refuse both. Larger or more varied trials only move the limit.

**Fix.** `map_overlap` used to divide every dimension, and took a depth of 0 for those that `depth` did not name. The analyst had never said that. It now divides only the dimensions that `depth` or `blocks` names, and if such a block does not fit, it prints the `depth` to give. See [the design](../overlap-depth.md).

**What remains is no bug.** A depth that the analyst states is taken on their word, since no trial can prove it. The check stays as a guard.

**Test.** `test_map_overlap.py::test_a_dimension_that_the_depth_does_not_name_stays_whole`, `test_a_block_that_does_not_fit_is_refused_with_the_depth_to_give`; `test_likely_mistakes.py::test_a_lag_that_only_a_rare_value_sets_off_is_right_if_the_depth_is_true`

**Cost.** A call that leaves time out of `depth` can be slower until it gives `"time": 0`.
