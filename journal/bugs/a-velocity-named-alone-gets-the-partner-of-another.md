# A velocity that was named alone got the partner of another

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer.

**How it showed.** A file had `u`, `v`, `ugos` and `vgos`. With only `--u ugos`, the census paired `ugos` with `v`, and ended with status 0.

**Cause.** The one that was left out was always `u` or `v`.

**Fix.** That is refused if the files also have the named one's twin, whose name has a v for its u or the reverse. Otherwise `--v north` still goes with `u`, as a way to replace one component.

**Test.** `test_contradictions.py::test_a_velocity_that_is_named_alone_does_not_get_the_partner_of_another`

**Cost.** Whoever means such a pair must name both.
