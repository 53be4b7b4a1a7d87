# `advect` checked the units of only u and x

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** With y in km beside x in m, or v in cm/s beside u in m/s, particles went 1,000 or 100 times too far along y. A flow stored as (rlon, rlat) had its axes swapped.

**Cause.** One velocity was compared with one axis, for two pairs of units. `standard_name` and `Unit` were not read.

**Fix.** Each velocity's unit of length is compared with that of its own axis, and an axis in degrees may not stand beside one in metres. Standard names count as names do.

**Test.** `test_likely_mistakes.py::test_the_units_of_both_velocities_and_both_axes_count`, `test_axes_are_known_by_their_standard_names`

**Cost.** Units that arithmetic has left stale must be corrected on both axes. An x that is named as a longitude only by `standard_name`, or as `nav_lon`, now means the sphere.
