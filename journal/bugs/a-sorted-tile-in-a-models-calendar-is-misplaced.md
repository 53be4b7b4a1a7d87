# A tile sorted by dates in a model's calendar was misplaced on a grid from `bw.open`

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** A callback reversed its tile along a `noleap` time. `write_field` and `reduce` took it by position, although [other coordinates are put back](a-sorted-tile-is-written-upside-down.md).

**Cause.** `bw.open` has its dates as text, which pandas did not match to those of cftime.

**Fix.** The tile's dates are compared as text too.

**Test.** `test_dimensions.py::test_a_sorted_tile_is_known_by_its_dates_in_a_models_calendar`

**Review.** A reviewer reversed tiles in the years 0 and 1, in `360_day` and `julian`, and in the standard calendar before 1582. All were put back. [Dates between whole seconds](a-sorted-tile-with-dates-between-seconds-is-misplaced.md) were not, which was mended.

**Cost.** A tile's dates are formatted for each step that reads it.
