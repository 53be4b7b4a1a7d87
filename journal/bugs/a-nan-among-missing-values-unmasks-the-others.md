# In Zarr, a NaN among the missing values leaves the others unmasked

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search of output](../reviews/third-search-of-output.md).

**How it showed.** A field was written with a NaN and a number as its `missing_value`. xarray read the NaN as a text, and did not mask the cells that held the number.

**Cause.** JSON has no NaN, so it is written as a text, and NumPy then makes texts of the whole list.

**Fix.** A NaN beside other numbers is left out. It masks nothing.

**Test.** `test_outputs.py::test_a_nan_among_the_missing_values_leaves_the_others_in_force`

**Review.** A reviewer wrote seven other missing values in both formats, before and after the fix, which changed none. [An infinity](an-infinity-among-missing-values-unmasks-the-others.md) had the same bug.

**Cost.** None.
