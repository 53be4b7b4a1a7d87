# `apply` ignored `periodic` on a dimension without a depth

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the clients and connectors, at 66255f74.

**How it showed.** With `whole="lon", periodic="lon"`, a running mean ended at the seam.

**Cause.** Only a halo wraps around, and a dimension without a depth has none.

**Fix.** A periodic dimension that is not divided must be named in `depth`.

**Cost.** A call that leaves it out is refused.

**Test.** `test_apply_labels.py::test_periodic_is_not_ignored_on_a_dimension_without_a_depth`
