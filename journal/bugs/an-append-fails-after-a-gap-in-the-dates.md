# An append that begins at the last snapshot fails after a gap in the dates

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of clients. It breaks promises 135 and 231. No release had it.

**How it showed.** After an outage of five days, `census LAST.nc NEW.nc --append` failed every night with "the break at -1 of axis 0 is outside the grid". An append of the days 5, 6, 13 and 15 was refused for its first step.

**Cause.** `cut_time` took files of which nothing is skipped for the start of a record. So it kept the gaps that lay before them, and checked their first step.

**Fix.** An append adds only the gaps that follow its start. It checks the first step itself, and only if the job begins at the record's first snapshot.

**Cost.** None.

**Test.** `test_appended_times.py::test_a_record_goes_on_from_its_last_snapshot_after_a_gap`.
