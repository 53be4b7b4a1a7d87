# An unsigned coordinate was read as signed

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Eddies lay at 39 degrees east for 334.

**Cause.** `_Unsigned` was dropped with the fill values.

**Fix.** It is kept.

**Test.** `test_contradictions.py::test_an_unsigned_coordinate_is_not_read_as_signed`

**Cost.** None.
