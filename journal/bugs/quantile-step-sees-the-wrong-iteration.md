# In a loop, `job.quantile` gives the quantile of iteration 0 every time

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The function that gives the step its cells saw the search's pass as `block.iteration`. Its `block.seed` also changed from pass to pass, as it did between the two merges of a histogram.

**Cause.** The library's own loop and steps showed through the block.

**Fix.** Such a step notes where it was declared, and gives the function `Block::seen_from` that site.

**Test.** `test_statistics.py::test_the_cells_of_a_quantile_are_found_in_the_analysts_own_iteration`, `test_each_pass_of_a_step_sees_the_same_random_cells`

**Cost.** None.
