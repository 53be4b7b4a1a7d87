# `--select` ignored an end date without dashes

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** `time=:20200105` and `time=01-05-20:` took the whole record.

**Cause.** The first was read as a number of days, and the second as a date in the year 1.

**Fix.** Digits that spell a date have the rule of a year, so they are refused if both readings are possible. A year of one or two digits is refused unless the record begins before the year 1000.

**Cost.** Such a selection is refused until it is written with dashes.

**Test.** `test_census_times.py::test_a_date_without_dashes_is_not_taken_for_a_number`
