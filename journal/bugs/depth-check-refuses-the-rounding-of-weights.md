# `map_overlap` took the rounding of a function's own weights for too little depth

Group: library. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** On float64, `np.gradient` with coordinates from `linspace` was refused at a depth of 1, for an error of 3e-13 of the result's standard deviation. So were weights in float32, and a spline at a depth of 16.

**Cause.** [The finer tolerance for doubles](depth-check-is-blind-on-density.md) saw only the rounding that changes with the input.

**Fix.** It is never less than 2^-16 of the result's range, or of the tolerance for float32. An offset does not widen the range, so seams in density still show.

**Test.** `test_likely_mistakes.py::test_nor_is_an_error_as_small_that_does_not_follow_the_input`

**Cost.** A true seam that is smaller than that passes, if it would also pass on float32.
