# `map_overlap` passes a function that looks too far only in some blocks

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A filter that filled one cloud was wrong along a block's edge. A lag that was longer than a block gave NaN everywhere.

**Cause.** Only a few blocks were tested, and only against a part of themselves.

**Fix.** Every block is tested against a smaller and a larger one. The function is also tried on a long line of made-up values, and if it reaches far there, on such lines of the field. [One case is left](map-overlap-misses-a-long-reach-in-few-places.md).

**Test.** `test_likely_mistakes.py::test_too_little_depth_is_refused_if_it_shows_in_only_one_block`, `test_a_reach_that_is_longer_than_a_block_is_refused`

**Cost.** Two more readings and calls for each block. One is half as long. The other is about a quarter longer along each divided dimension, and three times as long where the block has one cell.
