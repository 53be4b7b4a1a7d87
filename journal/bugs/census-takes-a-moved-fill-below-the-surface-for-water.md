# After arithmetic, NetCDF's default fill was a velocity if the first plane had no land

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** A sea had a ridge below 100 m, which held the default fill. After `u * 0.5` its eddies had 6,803 cells for 6,925, with status 0.

**Cause.** Values above 1e30 were sought only in the first plane.

**Fix.** The copy looks at every cell of a computed field. It passes those that the census itself will mask.

**Test.** `test_census_datasets.py::test_a_fill_value_that_arithmetic_has_moved_is_refused_below_the_surface_too`

**Review.** A reviewer read the code and ran its tests, and tried no other trigger.

**Cost.** One more pass over each part in memory. The refusal can come during the copy.
