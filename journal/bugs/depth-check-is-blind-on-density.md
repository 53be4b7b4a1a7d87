# `map_overlap` took seams in float64 density for rounding

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A Laplacian with too little depth on 1027.8 ± 0.005 passed, with errors seven times the result's standard deviation.

**Cause.** Rounding was judged by moving the input by the last bit of a float32, also if it was float64.

**Fix.** For float64 the input is also scaled up and down, and the rounding is how far the two results are from lying evenly about the first. That still shows a function that rounds to float32 within.

**Test.** `test_likely_mistakes.py::test_a_large_offset_does_not_hide_too_little_depth`; `test_nor_is_the_rounding_of_doubles_taken_for_it` guards the other side.

**Review.** A reviewer tried 18 filters with enough depth on real altimetry. [Three were wrongly refused](depth-check-refuses-the-rounding-of-weights.md), which is fixed; one whose float32 coordinates leave errors of 1e-4 still is refused.

**Cost.** Four more calls for a comparison whose results differ by more than the last bits of a float64.
