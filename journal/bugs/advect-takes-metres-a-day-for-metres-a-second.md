# On a plane, `advect` ignored the unit of time of a velocity

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** In a flow with dates, particles in km/day went 86,400 times too far. In one with `decode_times=False` and times in days, those in m/s went that much too little.

**Cause.** Only the unit of length was compared.

**Fix.** A velocity is refused if its units name another time than the one in which the flow counts.

**Test.** `test_likely_mistakes.py::test_on_a_plane_a_velocity_must_count_time_as_the_flow_does`, `test_one_that_does_is_taken_as_it_is`

**Cost.** Units that arithmetic has left stale must be corrected.

**Review.** A reviewer read the patterns against dates, spans, plain numbers and steady flows, and found no right pair of units that is refused. A velocity that was scaled but has kept its old `units` is refused, as it is for a length.
