# In a model's calendar, `advect` ignored the time zone of `start` and `end`

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes.

**How it showed.** `start="2000-01-15T06:00:00+02:00"` meant 06:00 for a flow in the calendar `noleap`, and not 04:00.

**Cause.** The first six numbers of the text were taken for the date.

**Fix.** The offset is subtracted, as NumPy does for the standard calendar.

**Test.** `test_particles.py::test_a_time_zone_counts_in_a_models_calendar_too`

**Review.** A reviewer tried six spellings. The zone of `2000-01-02 06+02` was still taken for minutes; that is mended, and is a case of the test.

**Cost.** None.
