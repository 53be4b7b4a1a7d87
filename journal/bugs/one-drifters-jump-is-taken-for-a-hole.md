# One drifter's jump is taken for a hole in a grid

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of [the fix for holes](the-librarys-calls-join-cells-across-a-hole-in-2d-coordinates.md), before that was released.

**How it showed.** A filter along the observations of drifters, whose positions are 2-D, was cut in all trajectories where one of them took a long step.

**Cause.** The other sampled trajectories had ended, and the verdict of one line was enough for a hole.

**Fix.** A hole always needs three lines. If the sample has too few that know a step, they are taken from the whole grid.

**Test.** `test_folds_and_maps.py::test_the_jump_of_one_drifter_is_no_hole`.

**Cost.** Five more lines of coordinates are read for each such step.
