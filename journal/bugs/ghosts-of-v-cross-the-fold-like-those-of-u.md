# The ghosts of v cross the north fold like those of u

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of [the fix for the fold](halos-and-labels-take-the-north-fold-for-an-edge.md), before that was released.

**How it showed.** On a tripolar C-grid, `swap_ghosts("u", "v", fold="vector")` filled the ghosts of `v` from the wrong row and column.

**Cause.** An array in a state has no coordinates, and got the fold of the job's first variable.

**Fix.** If the job's variables have different folds, such a step is refused. `swap_ghosts` then takes a variable on the arrays' points as `like`.

**Test.** `test_folds_and_maps.py::test_a_job_on_a_c_grid_must_say_where_each_array_lies`.

**Cost.** A periodic job reads the maps of all its variables when it declares such a step.
