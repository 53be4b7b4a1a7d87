# `map_overlap` missed seams in density if land was 0, or another field was float32

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A filter of nine cells passed at a depth of 1 on 1027.8 ± 0.002, with seams of 1.6 standard deviations. That came with [an earlier fix](depth-check-refuses-the-rounding-of-weights.md). A Laplacian over a float32 `dx` passed at a depth of 0.

**Cause.** The least tolerance is a share of the result's range, which one cell of land widened to the whole offset. And one field of float32 switched off the finer tolerance for doubles.

**Fix.** The range is that of the cells which follow the input. The finer tolerance is measured if any field is of doubles; it still sees rounding to float32.

**Test.** `test_likely_mistakes.py::test_nor_does_it_with_a_constant_for_land_or_another_field_of_floats`; `test_the_rounding_of_floats_beside_a_field_of_doubles_is_not_too_little_depth` guards the other side.

**Review.** The reviewer's first case passes. The check was run on 576 sound mixes of fields, filters, types and land, before and after. It refused 34 before and one more after, a nearly constant field beside land with [a float32 kernel on doubles](depth-check-refuses-a-float32-kernel-on-doubles.md), like most of the others.

**Cost.** Four more calls in a comparison that differs, for fields of both types.
