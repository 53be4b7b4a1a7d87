# A rotated pole was taken for the true one

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** A cyclone at 42 N was called anticyclonic. With `--ssh`, one at 50 N was lost, and vorticities were five times too large.

**Cause.** Any axes in degrees were true longitudes and latitudes. The rotation was asked about only for an eastward `u`.

**Fix.** It is decided once, with the cells' coordinates, and the grid is then curvilinear. Positions are turned by a matrix, which has the same bits on every machine; computing true angles would need `atan2`, which does not. A refusal would have been simpler, but the file says all that is needed.

**Test.** `test_census_geometry.py::test_a_rotated_pole_gives_true_positions`, `test_a_rotated_pole_that_is_not_given_is_refused`

**Cost.** Such a grid needs the memory and the time of any curvilinear one.
