# With too little `depth`, `map_overlap` was wrong at the seam of a periodic dimension that was not divided

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A Gaussian filter that reaches 8 cells was given `depth={"lon": 2}` and `periodic="lon"`. Twelve columns at the seam were wrong, by up to a third of the input's deviation, and nothing was said. The default blocks left `lon` whole. With `lon` divided the call was refused, and advised to leave it whole.

**Cause.** Only divided dimensions were checked. But a block that spans a periodic dimension has ends there too.

**Fix.** Such a block also calls the function after half a turn. It is refused if that changes cells near the ends, and none far from them, in the real cells and in made-up ones. A function that uses the whole dimension, as a running total does, changes those too, and passes as before. A stencil may reach that far on a short dimension, so it is also tried on a made-up one that is up to 16 times as long, as far as two million cells, and 4,096 along it, allow. [A longer reach can still pass](map-overlap-misses-a-long-reach-in-few-places.md).

**Test.** `test_likely_mistakes.py::test_too_little_depth_is_refused_at_the_seam_of_a_dimension_that_is_whole`, `test_a_function_may_still_use_all_of_a_periodic_dimension`

**Cost.** One more call of the function in each block, for each periodic dimension that is whole. A function that is meant to treat the ends as edges must leave the dimension out of `periodic`.

**Review.** A reviewer tried ten stencils, one-sided and binary ones among them, on 12 and 61 cells at three depths. Too little depth was refused, but for a dilation of the 12 cells, and enough never was. A stencil that is divided by the deviation of its block counts as using the whole dimension, and passes. [Some right functions were refused](the-check-of-a-seam-refuses-right-functions.md), which is mended.
