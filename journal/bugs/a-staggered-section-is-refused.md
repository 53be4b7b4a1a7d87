# Staggered fields were refused if their maps had an axis of time among the last two

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes.

**How it showed.** u and v were joined along time with their 2-D `nav_lat`, and then cut to one row, or transposed so that time came last. `bw.label(u, measure={"v": v})` said that they had different coordinates. This came with [the comparison of maps](maps-of-coordinates-are-not-compared.md).

**Cause.** The last two axes were taken for the map. The step along time is 0, so half a cell across the rows counted as other cells.

**Fix.** Time is no axis of a map. A section has only one other, and is not compared.

**Test.** `test_coordinates.py::test_nor_for_a_stagger_of_maps_that_are_repeated_along_time`

**Cost.** Two different sections of a curvilinear grid are matched by position, as they were before.
