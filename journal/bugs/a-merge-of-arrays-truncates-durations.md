# A merge of arrays in days cut off hours

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of the clients and connectors, at 66255f74.

**How it showed.** Four blocks gave 18 hours each, and their sum was 0 days.

**Cause.** `can_hold` looked only at integers.

**Fix.** Dates and durations must survive the conversion too.

**Test.** `test_plan.py::test_a_merge_of_arrays_in_days_does_not_cut_off_hours`
