# A short coordinate in a Zarr store cut the field

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Two of four levels were left out.

**Cause.** Zarr does not make the arrays of a dimension agree, and nothing compared them.

**Fix.** A variable whose coordinate has another length is refused.

**Test.** `test_contradictions.py::test_a_coordinate_that_is_shorter_than_its_axis_is_refused`

**Cost.** None.
