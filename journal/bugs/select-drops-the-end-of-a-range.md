# `--select` dropped the snapshot at the end of a range of numbers

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** `time=0.1:0.3` took two of three float32 snapshots. A depth that was typed as `ncdump` prints it could be dropped too.

**Cause.** Times were compared exactly, and other axes allowed for rounding but not for printing.

**Fix.** Each time has the slack of its own stored type, up to a quarter of a step. The slack of a float for all times would have taken in neighbors among Julian days. Other 1-D axes allow for seven printed digits.

**Test.** `test_census_times.py::test_a_range_of_numbers_has_both_its_ends_and_no_more`, `test_a_depth_is_selected_as_it_is_printed`
