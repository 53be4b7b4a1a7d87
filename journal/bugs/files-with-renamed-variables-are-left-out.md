# Files whose variables and axes had been renamed were left out

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Six daily files gave a catalog of three days.

**Cause.** A file without the variable was refused only if it had a field on axes of the same names.

**Fix.** Any dated field counts, whatever its axes are called. NEMO's mesh, which may have a date, is excepted.

**Test.** `test_contradictions.py::test_later_files_with_other_names_for_their_variables_and_axes_are_not_left_out`

**Review.** Masks and grid files with dates of their own are still taken. A file of another variable whose dates are half a day off is refused, as the cost says.

**Cost.** Files of other variables for other dates are refused beside a series, unless dates are ignored.
