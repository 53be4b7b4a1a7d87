# A reversed tile is still misplaced if its dates lie between seconds, and fall or precede the file's epoch

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for rising dates](a-sorted-tile-with-dates-between-seconds-is-misplaced.md).

**How it showed.** On a grid from `bw.open`, a callback reversed its tile, and `write_field` took it by position without a word. The dates fell by 0.25 s, or were 1.5 s apart and before the epoch in their `units`.
Also, `bw.reduce` refused to group a variable with dates 1.5 s apart by xarray's reading of the same file, for "different coordinates".

**Cause.** `bw.open` has its dates as text, to the second, and rounds a half away from the epoch. `_written_as` rounds it up, and `is_same_coordinate` to an even second. `_runs_against` looks within a second only if the grid's dates rise.

**Fix.** If a tile has dates between seconds, the grid's own are decoded, and the tile's order is checked against those. The text is used as before if the tile has dates that the grid lacks.
In `is_same_coordinate`, a date on a half second matches the text of either neighbour.

**Test.** `test_dimensions.py::test_so_is_one_whose_dates_fall_or_precede_the_files_epoch`, `test_dates_on_a_half_second_are_the_same_in_xarray` and `test_a_tile_with_such_dates_in_the_files_order_is_written`

**Review.** A reviewer joined two files, in the standard and `noleap` calendars, with dates 0.25 s apart, and with hours given as days in float32 and float64.
Every tile in the right order was written, and every reversed one was put back or refused.

**Cost.** Such a tile may be refused where one with whole seconds is put back. A worker that meets such dates reads the time axis once more.
