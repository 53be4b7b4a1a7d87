# `apply` turned falling latitudes over as it joined them

Group: library. Kind: lesser fault. Rank: 4. State: fixed.

**Found by.** Tried as a new user would. It broke promise 218.

**How it showed.** With `dropna("lat")` and `combine="nanmax"`, each value had its right label, but the latitudes rose although the function gave them falling.

**Cause.** xarray's outer join sorts the labels.

**Fix.** Labels that fall in both results fall in their union.

**Test.** `test_apply_labels.py::test_falling_labels_still_fall_after_they_are_joined`

**Cost.** None.
