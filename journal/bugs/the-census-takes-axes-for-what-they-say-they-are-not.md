# The census took months for levels, and depth for x or for time

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A climatology of surface currents, from `groupby("time.month").mean()`, was read as one snapshot whose levels were the months. Four such snapshots gave 53 eddies for 184. On a plane, `(time, y, x, depth)` gave 2 eddies for 210, and `mask * ds` puts depth last. `(depth, day, y, x)` had its levels taken for snapshots, and `(xc, yc)` its x for y. All had status 0.

**Cause.** Axes were taken by their places. Only a misplaced time was refused, and x before y under a few names.

**Fix.** These are refused, with the remedy: levels that are named as a part of a date; a vertical axis in the place of time; one among the last two, unless a velocity's name begins with w or `--x` is given; and x before y under the names that models use, or by `standard_name`.

**Test.** `test_contradictions.py::test_nor_are_the_months_of_a_climatology_taken_for_levels`, `test_a_vertical_axis_is_not_taken_for_a_horizontal_one`, `test_levels_are_not_taken_for_snapshots`, `test_x_before_y_is_known_under_other_names_too`

**Review.** Real files of NEMO, MITgcm, POP and altimetry kept their catalogs, and 120 random grids agreed with the reference. [Two harmless layouts were refused](harmless-axes-are-refused-as-misplaced.md).

**Cost.** The axis of a climatology without levels must be renamed to `time`.
