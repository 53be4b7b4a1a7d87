# One level of a Dataset had its records taken for levels

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** Of `u(record, depth, lat, lon)`, `isel(depth=0)` gave half the eddies, all in snapshot 0, if `record` had no coordinate, or after arithmetic.

**Cause.** The copy marked an axis as time only through its coordinate. And a computed field has forgotten that it had four axes.

**Fix.** In the copy, such an axis without a coordinate gets a name that starts with "time". Where a field does not say, the files that the Dataset remembers give the axes with which it was stored.
If none has a field of that name, their variables that have its axes and one more do, if they agree.

**Test.** `test_census_datasets.py::test_an_axis_of_records_stays_time_in_one_level_and_depth_stays_depth`, `test_also_if_the_fields_have_been_renamed`

**Review.** A reviewer took a level, a snapshot with and without its depths, and means over time and depth, of five layouts. Each kept its outcome.
Fields that were renamed after arithmetic still gave a reviewer 33 eddies in one snapshot for 28 in four, and that was mended.

**Cost.** One more header is read. If no file tells, a lone axis without a sign of time [is depth](records-that-nothing-marks-as-time-are-levels.md), as docs/spec/census.md says.
