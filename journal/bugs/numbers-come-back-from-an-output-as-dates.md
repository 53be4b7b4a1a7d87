# Numbers whose units are "days since" come back as dates

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A developer of the fixes for the library.

**How it showed.** `bw.reduce` with an `output`, and `bw.map_overlap`, returned dates for a field of numbers.

**Cause.** xarray decoded the result as it opened the file.

**Fix.** Only the coordinates are decoded.

**Test.** `test_statistics.py::test_numbers_whose_units_are_a_time_come_back_from_an_output_as_numbers`

**Cost.** None.
