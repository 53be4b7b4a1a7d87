# A C-grid that is periodic along one axis was refused

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check.

**How it showed.** In Oceananigans' channels `v` has one more row than `u`, and `u` has no more columns than `v`. Those shapes fitted no stagger, whatever the options.

**Cause.** The surplus of faces had to be the same along both axes.

**Fix.** Each axis is judged by itself. A careless cut gives such shapes too, so the coordinates or `--stagger` must confirm the stagger.

**Test.** `test_census_named_maps.py::test_a_channel_has_a_face_more_only_between_its_walls`
