# A DataArray that a callback had sorted was written upside down

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A step called `sortby("lat")` on its tile. `write_field(like=sst)` wrote the north under the south's coordinates.

**Cause.** A tile was matched to the grid by the names of its dimensions, and never by its coordinates.

**Fix.** A tile that has its block's coordinates in another order is put back, for `write_field` with `like` and for the library's steps.

**Test.** `test_dimensions.py::test_a_tile_that_a_callback_has_sorted_is_written_under_its_own_coordinates`, `test_and_a_step_finds_its_cells_where_they_belong`

**Review.** The reviewer's first case passes. Tiles with repeated labels, NaN, names, dates, durations and float32 were right, on grids from xarray and from `bw.open`. So were reversed ones of dates and float32, but for [a model's calendar](a-sorted-tile-in-a-models-calendar-is-misplaced.md).

**Cost.** One comparison of each axis. A tile with other values of a coordinate is still matched by position. This fix [needed a mend](a-sorted-tile-gets-its-answer-upside-down.md).
