# A stale valid range turned the strongest currents into land

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** xarray joined a calm day and a strong one, and kept the first day's range. The joined file gave 6 eddies, and the two days 12.

**Cause.** Every value outside the range was taken as missing.

**Fix.** Such a value stops the job unless it is on land, or an option says what it is. [The design](../a-contradicted-valid-range.md) has the alternatives.

**Test.** `test_valid_range.py`, `test_census_joining.py::test_a_value_outside_the_valid_range_is_land`

**Cost.** A file that marks its land only by a range needs `--apply-valid-range`.
