# `map_overlap` passes a function that reaches far beyond a block in only a few places

Group: library. Kind: wrong answer. Rank: 2. State: open.

**Found by.** A developer of the fixes for the library.

**How it showed.** A function that flags the day a year after a rare extreme flagged nothing, in blocks of 100 days. A plain lag that is longer than a block passes too if the dimensions that stay whole are so large that a line of two million cells does not span it.
At [the seam of a periodic dimension that is whole](map-overlap-is-wrong-at-the-seam-of-a-whole-dimension.md), too little depth passes if the function also uses all of that dimension, as by dividing by its deviation; if it reaches over a quarter of more than 2,048 cells; and for a dilation that fills a very short one.

**Cause.** The function gives the block and the larger block the same wrong values, and made-up values do not set it off.

**Attempts.** Every block is tested against a larger one, and some against long lines. [Gaps are followed to their ends](map-overlap-leaves-a-long-gap-unfilled.md), which closed the case that was first seen.
No complete fix is possible. Blockwork can only call the function, on arrays that fit in a worker. Take a lag that is longer than the longest of those, but shorter than the field: it returns False for every such array, whatever its values.
So does the function that always returns False, and that is right at a depth of 0. No call tells the two apart, so a check must pass both or refuse both. Larger or more varied trials only move the limit.

**To avoid it.** Give `blocks` that leave whole any dimension along which the function has no fixed reach. Along a periodic one, give a `depth` that covers the stencil, or have the function join the ends itself.

**Test.** `test_likely_mistakes.py::test_a_lag_that_only_a_rare_value_sets_off_is_right_or_refused`, `test_so_is_a_stencil_at_a_seam_if_the_function_also_uses_the_whole_dimension`

**Cost.** None.
