# A gathered DataFrame loses its index

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** After `groupby`, looking up station 2 gave the mean of another station.

**Cause.** The rows were always numbered afresh.

**Fix.** They are only if every part's index is unnamed and counts from 0.

**Test.** `test_plan.py::test_a_gather_keeps_masks_and_keys`

**Review.** A reviewer gathered empty and filtered tables. Filtered ones now keep their row numbers, which repeat, as with `pandas.concat`.

**Cost.** Rows that were filtered keep their labels, as in `pandas.concat`.
