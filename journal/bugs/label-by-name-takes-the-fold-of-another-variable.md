# `Job.label` of an array in the state took the north fold of another variable

Group: library. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** An independent check of [the fix for arrays that nothing places](an-array-that-nothing-places-gets-the-fold-of-another.md). It breaks promise 97.

**How it showed.** A job had `t` with 2-D coordinates, and `u` on other points without any. `job.label("u")` joined its regions across the fold as if it lay on the points of `t`, with status 0.

**Cause.** An array in the state has no dimensions, so it got the fold of the job's variables that had coordinates.

**Fix.** `label` follows the rule of `swap_ghosts`: variables without coordinates count too, and if they lie on other dimensions, the step is refused until `like` says where its cells lie. No argument of `label` could say that, so it has gained this one. A state that is still the variable which `load` was given needs none.

A variable without coordinates on the same dimensions as `t` still counts as lying on its points, since nothing shows otherwise.

**Test.** `test_folds_and_maps.py::test_nor_does_one_that_label_is_given_by_its_name`, and the two after it.

**Cost.** On a grid with a fold, a job that can reach such a variable needs `like` to label any other array of its state.
