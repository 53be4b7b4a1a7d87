# A reversed tile is still misplaced if its dates lie between seconds, and fall or precede the file's epoch

Group: library. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A reviewer of [the fix for rising dates](a-sorted-tile-with-dates-between-seconds-is-misplaced.md).

**How it showed.** On a grid from `bw.open`, a callback reversed its tile, and `write_field` took it by position without a word. The dates fell by 0.25 s, or were 1.5 s apart and before the epoch in their `units`.
Also, `bw.reduce` refused to group a variable with dates 1.5 s apart by xarray's reading of the same file, for "different coordinates".

**Cause.** `bw.open` has its dates as text, to the second, and rounds a half away from the epoch. `_written_as` rounds it up, and `is_same_coordinate` to an even second. `_runs_against` looks within a second only if the grid's dates rise.

**Attempts.** The fix above mended rising dates after the epoch. Nothing has been tried for the rest. To compare the dates themselves, and not their text, should mend it all.

**To avoid it.** Keep a tile in the file's order, or open the file with xarray.

**Test.** `test_dimensions.py::test_so_is_one_whose_dates_fall_or_precede_the_files_epoch` and `test_dates_on_a_half_second_are_the_same_in_xarray`, which are expected to fail.
