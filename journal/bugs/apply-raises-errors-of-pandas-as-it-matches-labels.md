# `apply` raised errors of pandas as it matched labels

Group: library. Kind: crash. Rank: 4. State: fixed.

**Found by.** Tried as a new user would. It broke promises 219 and 220, and came with a fix after 66255f74.

**How it showed.** `combine=lambda a, b: a + b.sel(year=a.year)` raised a KeyError. The mistake `groupby_bins(s, 4)` raised an InvalidIndexError, with no remedy.

**Cause.** Only a ValueError counted as the sign that a function needs equal labels. And pandas cannot look up intervals that overlap.

**Fix.** A failed look-up counts too. Bins that overlap are refused, with their remedy.

**Test.** `test_apply_labels.py::test_a_function_that_selects_by_label_is_given_the_shared_ones`, and the next

**Cost.** None.
