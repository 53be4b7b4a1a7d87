# A sorted tile was misplaced if its dates fell between whole seconds

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that compares a tile's dates as text](a-sorted-tile-in-a-models-calendar-is-misplaced.md).

**How it showed.** On a grid from `bw.open` with dates 1.5 s apart, a callback reversed its tile, and `write_field` took it by position. So it did with dates 0.25 s apart.

**Cause.** `bw.open` has its dates as text, to the second. It rounds a half up, and the tile's were rounded to an even second. Dates within one second have the same text, which does not show their order.

**Fix.** The tile's dates are rounded in the same way. If several have one text and the grid's rise, the tile's own must rise too, or it is refused.

**Test.** `test_dimensions.py::test_a_tile_whose_dates_fall_between_seconds_is_put_back_or_refused`

**Review.** A reviewer tried dates 0.25 s, 0.7 s, 1.5 s and a day apart, in the standard and `noleap` calendars. No tile in the right order was refused, and where the dates rise after the epoch a reversed one was put back or refused.
The two gaps below were real, and [have since been closed](dates-between-seconds-are-still-compared-as-text.md).

**Cost.** That refusal. A half second before the file's epoch is still rounded the other way, and dates within a second are not compared on a grid whose dates fall.
