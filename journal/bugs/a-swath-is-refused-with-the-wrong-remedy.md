# A swath was refused with the wrong remedy

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check.

**How it showed.** A pass of SWOT was said not to be on the axes y and x, with the advice to name other velocities.

**Cause.** It has a time for each line, which made its lines an axis of time.

**Fix.** If no axes are marked as y and x, they are those of the longitude that the field names.

**Test.** `test_census_named_maps.py::test_a_swath_with_a_time_for_each_line`
