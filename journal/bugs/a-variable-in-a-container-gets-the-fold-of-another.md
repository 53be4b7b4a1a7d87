# A variable that a callback takes from a container gets the north fold of another

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of grids. No release had `fold`.

**How it showed.** `swap_ghosts("u", "v", fold="vector")` gave `v` the twins of `u`, with status 0, if `load` took it from a dict, an attribute, or the Dataset of `bw.open`.

**Cause.** The refusal saw only the variables that a callback names, and those in a Dataset of xarray.

**Fix.** It sees all that the callbacks can reach, and looks into a Dataset of `bw.open`.

**Review.** An independent check found that `Job.label` was then refused if another variable of that Dataset had a dimension such as `member`. That is now refused only along an axis of the grid, or of the variable that the step is given.

**Test.** `test_folds_and_maps.py::test_so_it_must_wherever_its_callback_keeps_them` and `test_members_are_refused_only_as_an_axis_of_the_grid`.

**Cost.** Such a step joins every variable of that Dataset over its files, and needs `like` although the job may not read the others.
