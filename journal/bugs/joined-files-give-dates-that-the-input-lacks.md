# The outputs of joined files had dates that the input lacked

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** If the first file counted days and the next hours, 7 of 25 dates were a nanosecond early, and xarray's alignment dropped those snapshots.

**Cause.** The outputs stored hours as fractions of a day.

**Fix.** Converted times that are inexact are counted in a unit in which they are whole.

**Test.** `test_census_times.py::test_files_in_different_units_keep_their_dates_exactly`
