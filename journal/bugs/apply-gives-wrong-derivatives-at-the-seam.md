# `apply` gave wrong derivatives at the seam

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the clients and connectors, at 66255f74.

**How it showed.** With `lon(x)`, or with unsigned longitudes, the derivative in the first and last column was wrong.

**Cause.** Only a signed coordinate with its dimension's name was continued past its ends.

**Fix.** So is the coordinate that locates the axis, and integers are widened for it. We first continued every coordinate, and an independent check showed that this refused a mask by column number.

**Test.** `test_apply_labels.py::test_a_derivative_is_right_at_the_seam`
