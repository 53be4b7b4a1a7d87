# `apply` summed durations to NaT

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the clients and connectors, at 66255f74.

**How it showed.** Yearly sums of `timedelta64` with `combine="sum"` were NaT in each year that a block lacked.

**Cause.** Missing labels were filled with NaN or NaT, which the sum skipped only for floats. That filling also sent 64-bit integers through doubles.

**Fix.** Nothing is filled any more. Every kind of `combine` merges only [the labels that both results have](a-combining-function-drops-labels.md).

**Test.** `test_apply_labels.py::test_integers_and_durations_are_exact_under_labels_that_one_block_lacks`
