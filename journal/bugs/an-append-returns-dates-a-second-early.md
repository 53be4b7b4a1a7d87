# An append returned dates a second early

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** With `datetime64[s]` and "days since 0001-01-01" of the standard calendar, the returned record had 00:59:59 for 01:00:00. The file was right.

**Cause.** A float64 of that size holds a time to 10 microseconds. We asked xarray for the part's own unit, and for such an epoch it cuts the rest off.

**Fix.** Dates that are stored as reals are decoded to microseconds at least. They are then as exact as the file is.

**Test.** `test_encodings.py::test_dates_that_are_stored_as_reals_do_not_come_back_a_second_early`

**Cost.** Such a result has `datetime64[us]`, although the part had seconds.
