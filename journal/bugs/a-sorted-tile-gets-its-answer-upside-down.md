# A sorted tile got its answer upside down, and one with ghosts was still written so

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for sorted tiles](a-sorted-tile-is-written-upside-down.md), with which the first half came.

**How it showed.** After `sortby("lat")`, `job.reduce(None, "mean", "lon", receive=lambda tile, mean: tile - mean)` took the north's mean from the south. A reversed tile with ghosts, or with the cells of another block, was taken by position.

**Cause.** The step put the tile back in order, but its answer is a plain array, which met the tile as the state held it. A tile that could not be put back was let pass.

**Fix.** A step that answers its block leaves the tile as it is. A tile that still runs against the grid is refused, unless the order makes no difference: to `quantile`, `histogram`, and `reduce` without groups, along that dimension or with `receive`.

**Test.** `test_dimensions.py::test_a_sorted_tile_receives_its_reduction_in_its_own_order`, and the three after it.

**Review.** No tile in the grid's order was refused, with repeated labels, NaN, names, dates or durations. The steps that answer a block were only read.

**Cost.** A search of each coordinate, for each block that gives a DataArray. The refusal comes only when the step runs.
