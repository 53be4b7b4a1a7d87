# A Dataset of NEMO was refused once `nav_lon` was dropped

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for renamed maps](a-computed-dataset-falls-back-to-nominal-axes.md), which brought it.

**How it showed.** NEMO's files were merged without `nav_lon` and `nav_lat`, and with a mesh whose maps have units. That had given the files' catalog. Now it gave "uo no longer says which of ['glamt', 'glamu'] is its longitude".

**Cause.** `_refuse_lost_maps` doubted any choice among two longitudes, though `glamt` is chosen by its own name.

**Fix.** It spares the known pairs.

**Test.** `test_census_datasets.py::test_a_known_grid_is_no_less_known_for_a_field_whose_own_maps_were_dropped`

**Cost.** None.
