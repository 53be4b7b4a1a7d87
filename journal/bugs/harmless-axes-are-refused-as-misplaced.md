# The census refused axes and masks that were in order

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for [misplaced axes](the-census-takes-axes-for-what-they-say-they-are-not.md) and [changing masks](a-mask-in-daily-files-is-that-of-the-first-day.md), which brought it.

**How it showed.** Three inputs whose catalogs had been right were refused: a latitude or y with `positive = "up"`; a section with `--u ux --v uz`; and `--ssh` with a constant mask on `(depth, time, y, x)` in daily files.

**Cause.** `positive` alone made an axis vertical. Only a name with w made a velocity vertical. The mask's levels were taken for its days.

**Fix.** `positive` does not count on an axis that is in degrees or says that it is x or y. A name that ends in z is vertical too. A mask's time may come second.

**Test.** `test_contradictions.py::test_a_horizontal_axis_may_say_which_way_is_up`, `test_a_vertical_velocity_may_be_named_for_z`, `test_the_levels_of_a_mask_are_not_taken_for_its_days`

**Cost.** None.
