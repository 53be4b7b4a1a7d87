# `apply` refused a periodic derivative on longitudes in float32

Group: library. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the clients and connectors, at 66255f74.

**How it showed.** The guide's example was refused at a twelfth of a degree, for using "the values of lon in its periodic halo".

**Cause.** The guard adds a turn to all longitudes and compares the results. In float32 that rounded their steps in another way.

**Fix.** Both sides of that comparison have doubles.

**Test.** `test_apply_labels.py::test_a_derivative_is_right_at_the_seam`
