# The census refused a Dataset that also held `relative_vorticity`

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** A sliced or computed Dataset with such a field was refused: "relative_vorticity has other values in snapshot 1 than in the first". Its file was accepted.

**Cause.** Any name with "lat" or "lon" in it may be that of a map, and all such variables were compared between snapshots.

**Fix.** Only those are compared that the census has chosen, or that are plainly a longitude or a latitude.

**Test.** `test_census_datasets.py::test_a_field_with_lat_or_lon_in_its_name_is_no_moving_grid`

**Review.** A reviewer added `relative_vorticity` and `along` to a Dataset on a bent grid, which kept its catalog.

**Cost.** None.
