# An append returned dates a second early

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** With `datetime64[s]` and "days since 0001-01-01" of the standard calendar, the returned record had 00:59:59 for 01:00:00. The file was right.

**Cause.** A float64 of that size holds a time to 10 microseconds. We asked xarray for the part's own unit, and for such an epoch it cuts the rest off.

**Fix.** Each decoded date of the record's small variables is compared with its stored number, and rounded to the nearest. Our first fix asked xarray for microseconds. An independent check showed that other epochs then came back 256 ns off, and no longer matched the input's dates.

**Test.** `test_encodings.py::test_dates_that_are_stored_as_reals_do_not_come_back_a_second_early`

**Cost.** None.
