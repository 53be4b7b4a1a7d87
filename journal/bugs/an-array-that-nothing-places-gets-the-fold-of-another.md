# An array that nothing places gets the north fold of another

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of grids. No release had `like` or `fold`.

**How it showed.** On a grid of MOM6, `swap_ghosts("v", fold="vector", like=...)` gave wrong ghosts beyond the fold, with status 0, if `like` had a time axis that the job lacked, had no 2-D coordinates, or was a name.

**Cause.** A `like` that was no variable of the grid's shape was passed over. So were the variables without 2-D coordinates, although their dimensions showed that they lay on other points.

**Fix.** Such a `like` is refused. A variable without coordinates must have the dimensions of those that show the fold, as in `map_overlap`. That holds for a variable that `Job.label` is given too, and [since a later fix for an array in the state](label-by-name-takes-the-fold-of-another-variable.md).

**Test.** `test_folds_and_maps.py::test_an_array_whose_points_nothing_places_does_not_get_the_fold_of_another`.

**Cost.** A job that has such a variable needs `like` for each swap across the fold.
