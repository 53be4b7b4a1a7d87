# `advect` swapped the axes of a section that was stored as `(zC, yC)`

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for `(xC, yC)`](advect-swaps-axes-named-xc-and-yc.md).

**How it showed.** A particle ended at 6.63 where it belonged at 6.5, as it had before that fix.

**Cause.** `yC` alone was enough to be taken for y, so the depth became x.

**Fix.** The names of that fix count only in pairs.

**Test.** `test_likely_mistakes.py::test_a_vertical_section_is_taken_in_the_order_of_its_dimensions`

**Cost.** None.
