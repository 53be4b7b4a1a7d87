# An epoch with the day first gave dates in the first century

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** With "days since 01-01-1950", 1 January 2020 had a date in the year 71.

**Cause.** "1950" was read as day 19 and a zone of 50 hours.

**Fix.** A zone needs a sign or a space before it, and every field is checked. Other units name no dates.

**Test.** `test_census_times.py::test_an_epoch_gives_its_own_dates_or_none`
