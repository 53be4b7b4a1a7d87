# The census refuses clipped velocities as packed land

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, who compared two builds on real altimetry.

**How it showed.** After `.clip(-1, 1)`, the Gulf Stream and the Agulhas Current were refused for a patch with a sharp edge. So were 7 of 16 clipped regions in all.

**Cause.** The check of the first plane compared the steps at a patch's edge with those of the whole plane. Clipped patches lie in jets, where all steps are high.

**Attempts.** We took a patch for water if its value was a round extreme of the plane, and the steps from it were like those beyond. All 16 regions then got a catalog.
But a reviewer showed that lost land which was clipped and then smoothed looks the same: the census gave 15 eddies for 67, with status 0. That is worse than a refusal, so the fix was undone.

**Fix.** The two cannot be told apart, so the refusal stays, and names a remedy of one step: `--land-is-marked` turns off the checks for patches.

**Test.** `test_contradictions.py::test_jets_that_were_clipped_are_water_if_land_is_marked`. `test_but_land_is_if_it_was_clipped_or_blurred` has what must be refused.

**Cost.** None.

**Review.** A reviewer found the check of patches to be exactly as it was before the attempt. With a mask of water, the clipped jets of the test gave 66 eddies from a Dataset, from a file, with the mask in a file of its own, and by `blockwork census --mask`. A mask with some land was accepted too.
Without a mask, the Dataset and the command were refused, with a message that names `--mask`. The real altimetry was not tried again.
