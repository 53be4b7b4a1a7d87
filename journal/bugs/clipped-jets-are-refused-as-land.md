# The census refused clipped velocities as packed land

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, who compared two builds on real altimetry.

**How it showed.** After `.clip(-1, 1)`, the Gulf Stream and the Agulhas Current were refused for a patch with a sharp edge. So were 7 of 16 clipped regions in all.

**Cause.** The check of the first plane compared the steps at a patch's edge with those of the whole plane. Clipped patches lie in jets, where all steps are high.

**Fix.** A patch is water if its value is an extreme of the plane, has at most two digits, is at most 5 m/s, and if over three quarters of the steps from it are at most twice as high as the next. The next commonest value is then judged in its place. All 16 regions now get a catalog.

**Test.** `test_contradictions.py::test_jets_that_were_clipped_are_not_taken_for_land`. `test_but_land_is_if_it_was_clipped_or_blurred` has what must still be refused.

**Cost.** Land that was lost and then clipped is [taken for water](lost-land-outside-the-first-plane-is-water.md) if far more of the edge is that of clipped water. A bound that is no round number is still refused, since land that interpolation has blurred has such steps too. `--mask` lifts that refusal.
