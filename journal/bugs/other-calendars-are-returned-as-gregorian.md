# `bw.census` returned dates of other calendars as Gregorian

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** In a `noleap` model, a track of two days across February 2020 lived for three.

**Cause.** Every date that pandas could parse became a timestamp.

**Fix.** The table has the rule of Parquet: only Gregorian dates are timestamps. Keeping timestamps while a record crosses no leap day would make a script fail only on the long record.

**Test.** `test_census_times.py::test_dates_of_another_calendar_are_not_returned_as_timestamps`

**Cost.** `catalog.date.dt` needs `pd.to_datetime` first, on such a model.
