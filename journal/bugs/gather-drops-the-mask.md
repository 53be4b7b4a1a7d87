# Gathered masked arrays lose their masks

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Land counted as 1e20.

**Cause.** `np.concatenate` drops masks.

**Fix.** `np.ma.concatenate` joins the parts if any is a masked array.

**Test.** `test_plan.py::test_a_gather_keeps_masks_and_keys`

**Review.** A reviewer mixed masked and plain parts, and the mask was kept.

**Cost.** None.
