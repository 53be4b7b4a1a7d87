# An axis in `°E` is refused

Group: input. Kind: lesser fault. Rank: 3. State: open.

**Found by.** [An independent check of axes and units](../reviews/axes-and-units.md).

**How it showed.** The census said that it had "found no coordinates".

**Cause.** That spelling is not in the table of units.

**To avoid it.** Set its units to `degrees_east`.

**Test.** `test_known_issues_in_python.py::test_longitudes_whose_units_have_a_degree_sign`, which is expected to fail.
