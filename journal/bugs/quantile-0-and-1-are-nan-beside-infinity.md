# The quantiles 0 and 1 are NaN where the extreme is infinite

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** NumPy gives the infinite extreme.

**Cause.** They were interpolated, which NumPy does not do if `q` holds integers.

**Fix.** Nor does Blockwork now.

**Test.** `test_statistics.py::test_the_quantiles_0_and_1_may_be_infinite`

**Cost.** None.
