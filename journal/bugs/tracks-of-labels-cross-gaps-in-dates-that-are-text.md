# The tracks of `bw.label` crossed gaps in dates that are text

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** [An independent check](../reviews/readers-and-maps-after-05d6177e.md) of the fixes that followed 05d6177e.

**How it showed.** With a DataArray whose times are text, as those of WRF and MPAS are, a track ran across a gap of a year.

**Cause.** Only dates, durations and numbers were searched for gaps.

**Fix.** Text that begins with a Gregorian date, with the year first, is read as that date. Other text is a name, and has no gaps.

**Test.** `test_stated_times.py::test_the_tracks_of_labels_end_at_gaps_in_dates_that_are_text`

**Cost.** None.
