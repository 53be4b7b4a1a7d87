# With a .nc or .zarr output, the date that `bw.census` returned was a second early, or missing

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer.

**How it showed.** For hourly times in "days since 0001-01-01", the CSV had 10:00:00 and this route 09:59:59. For units that cftime does not take, it had no `date`.

**Cause.** It decoded the times with cftime and cut off the fraction of a second, where the engine rounds.

**Fix.** It calls the engine's `format_date`.

**Test.** `test_census_datasets.py::test_the_dates_do_not_depend_on_the_format_of_the_output`

**Review.** A reviewer compared the dates of all three formats for eight axes of time, with other calendars, a time zone, float32, and units that name no dates. They agreed.

**Cost.** None.
