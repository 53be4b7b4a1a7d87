# `map_overlap` passes an interpolation across gaps that reach far beyond a block

Group: library. Kind: wrong answer. Rank: 2. State: open.

**How it showed.** A gap of 160 days, in blocks of 100, was left unfilled. A lag that is longer than a block passes too if the dimensions that stay whole are so large that a line of two million cells does not span it.

**Cause.** The function gives the block and the larger block the same wrong values.

**Attempts.** Every block is now tested against a larger one, and some against long lines. Made-up gaps would refuse fields whose real gaps are short. No test of less than the whole field can be complete, since a function may look anywhere.

**To avoid it.** Give `blocks` that leave whole any dimension along which the function has no fixed reach.

**Test.** `test_likely_mistakes.py::test_an_interpolation_across_a_long_gap_is_right_or_refused`

**Cost.** None.
