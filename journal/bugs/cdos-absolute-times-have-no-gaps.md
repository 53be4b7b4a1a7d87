# Tracks ran across gaps in CDO's absolute times

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A search of [the readers for what they drop](../stated-settings.md).

**How it showed.** With `cdo -a`, times are in "day as %Y%m%d.%f". The catalog had no dates, and its tracks ran across a gap of a year.

**Cause.** Steps between such numbers are no durations, so the search for gaps was turned off.

**Fix.** They are turned into seconds since 1970, in the file's calendar, for the census and for `bw.label`.

**Test.** `test_stated_times.py::test_cdos_absolute_times_have_dates_and_gaps`

**Cost.** A record that was made from such files must be made again before it is appended to.
