# `Job.label` of an array in the state takes the north fold of another variable

Group: library. Kind: wrong answer. Rank: 4. State: open.

**Found by.** An independent check of [the fix for arrays that nothing places](an-array-that-nothing-places-gets-the-fold-of-another.md). It breaks promise 97.

**How it showed.** A job had `t` with 2-D coordinates, and `u` on other points without any. `job.label("u")` joined its regions across the fold as if it lay on the points of `t`, with status 0.

**Cause.** An array in the state has no dimensions, so it gets the fold of the job's variables that have coordinates.

**Why it is not fixed.** Dropping the coordinates of the other variables is the advised way to say where that array lies, since `label` has no `like`. To refuse this would leave no way to label a state on such a grid. That takes a new argument.

**To avoid it.** Give 2-D coordinates to the variable on whose points you label, and to no other; or give `label` that variable.

**Test.** `test_folds_and_maps.py::test_nor_does_one_that_label_is_given_by_its_name`, which is expected to fail.
