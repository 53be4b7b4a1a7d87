# `advect` refused degrees near the equator if their `units` still said radians

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** A grid from 5 S to 5 N and from 120 to 280 E, whose attributes were left over from `np.degrees`, was refused. That came with [an earlier fix](advect-takes-radians-for-degrees.md).

**Cause.** Each axis was judged alone.

**Fix.** If one of the axes that say radians goes beyond a whole turn, both are in degrees.

**Test.** `test_particles.py::test_a_band_at_the_equator_is_in_degrees_if_its_longitudes_are`

**Review.** A reviewer only read the change, and ran its test.

**Cost.** A script that has converted only one of two such axes is not refused.
