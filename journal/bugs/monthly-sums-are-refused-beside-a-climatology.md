# `apply` refused monthly sums if a climatology was a second field

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Tried as a new user would. It broke promise 219, and came with a fix after 66255f74.

**How it showed.** The call was refused with "the function drops other cells of month", although it dropped none.

**Cause.** Every dimension of any field counted as one whose cells a function may drop.

**Fix.** Only the dimensions of the variables that are being merged along count.

**Test.** `test_apply_labels.py::test_months_are_labels_although_a_climatology_has_them_as_a_dimension`

**Cost.** None.
