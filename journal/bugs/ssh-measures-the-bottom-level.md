# `--ssh` measured the bottom level if levels counted upward

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** `--measure temp` gave the bottom's 2 degrees for the surface's 20.

**Cause.** The surface was the level of least magnitude. For a mask it was simply the first.

**Fix.** One function finds the surface from the coordinate, and a measured variable is refused if that leaves doubt. Going by `positive` alone would be wrong for negative heights that are marked "down". A mask in doubt takes the end with more sea.

**Cost.** A measured variable whose surface is in doubt is refused.

**Test.** `test_census_levels_and_maps.py::test_a_height_goes_with_the_level_at_the_surface`, `test_levels_that_are_only_counted_do_not_show_the_surface`
