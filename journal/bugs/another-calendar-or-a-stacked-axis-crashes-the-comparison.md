# Another calendar or a stacked axis raised an error on a new store

Group: input. Kind: crash. Rank: 3. State: fixed.

**Found by.** Tried as a new user would. It broke promise 208.

**How it showed.** `convert_calendar("noleap") * 2` raised a TypeError, and `coarsen(...).mean().stack(...)` a ValueError, on a store that had not changed.

**Cause.** The comparison of coordinates compared dates of two calendars, which cftime refuses, and took a stacked coordinate for an array in a file.

**Fix.** Dates are compared by their fields, and no index counts as an array in a file.

**Test.** `test_moved_coordinates.py::test_another_calendar_or_a_stacked_axis_is_no_sign_of_a_move`

**Cost.** None.
