# `advect` took radians for degrees

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients, by reading.

**How it showed.** With `lon` and `lat` whose `units` were "radians", a particle moved 57 times too far.

**Cause.** The name of a longitude chose the sphere, on which all coordinates were taken for degrees. Under other names, radians were taken for metres.

**Fix.** Coordinates in radians are refused on the sphere, and on a plane if the velocity is in units of length. Values beyond a whole turn show that the attribute is left over from `np.degrees`, and are taken as before.

**Test.** `test_particles.py::test_radians_are_not_taken_for_degrees_or_metres`

**Review.** Degrees with a left-over attribute were [refused near the equator](advect-refuses-degrees-near-the-equator.md).

**Cost.** None.
