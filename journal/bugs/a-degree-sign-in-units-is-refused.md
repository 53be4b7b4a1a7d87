# An axis in `°E` is refused

Group: input. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** [An independent check of axes and units](../reviews/axes-and-units.md).

**How it showed.** The census said that it had "found no coordinates".

**Cause.** That spelling is not in the table of units.

**Fix.** The sign stands for the word, in UTF-8 or Latin-1.

**Test.** `test_census_axes.py::test_longitudes_whose_units_have_a_degree_sign`
