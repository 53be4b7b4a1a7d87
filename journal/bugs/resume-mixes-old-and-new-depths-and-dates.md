# A resume mixed old and new depths and dates

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A store's `depth` and `time` were corrected before a resume, whose catalog then had both versions.

**Cause.** Only the arrays of the fields, `x`, `y` and the mask were part of the input.

**Fix.** An array's stamp covers its encoding and the values of its coordinates, whose files are checked before the output.

**Test.** `test_changed_input.py::test_a_census_is_not_resumed_with_other_depths`, `test_changed_input.py::test_coordinates_that_are_corrected_after_the_opening_are_refused`

**Cost.** None.
