# A mask that ran the other way was applied by index

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** The census listed an eddy on land, and dropped the one at sea.

**Cause.** The comparison was skipped with `--x`, for levels with another name, and for axes without units.

**Fix.** With `--x` the mask is compared with the coordinates of `u`. Levels must have their surface at the same end. Axes of one name must run the same way, also in `v` and in measured variables.

**Test.** `test_census_levels_and_maps.py::test_a_mask_that_runs_the_other_way_is_refused`
