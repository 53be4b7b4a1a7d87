# `--measure` refused a map that the grid file had too

Group: input. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** ROMS's `h` was said to have 3 snapshots, against 4 of `u`.

**Cause.** A variable without times had to be in one file, or in exactly those of `u`.

**Fix.** The copies in the files of `u` are taken if all have one. Otherwise copies with equal values count as one.

**Test.** `test_census_levels_and_maps.py::test_a_map_may_be_in_several_files`
