# Particles hardly move along a dimension named "longshore"

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Its metres were taken for degrees.

**Cause.** Any name that began with "lon" meant the sphere.

**Fix.** Units of length overrule the name.

**Test.** `test_particles.py::test_units_of_length_overrule_a_name_like_longitude`

**Cost.** None.
