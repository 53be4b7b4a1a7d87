# The census did not watch a Dataset whose graph was optimized or inlined

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [the watch on what the census copies](census-does-not-watch-what-it-copies.md), which had always missed it.

**How it showed.** A slice of a store had been through `dask.optimize`, or was opened with `inline_array=True`. The store was out of sight during the copy, and the census raised no error. With one day of the optimized one rewritten, it gave another number of eddies.

**Cause.** The watch looked for opened arrays only in layers named `original-*`. Optimizing merges the layers, and inlining puts the array into each task.

**Fix.** It looks at the tasks that the slice needs: at keys of that name, and at the arrays of xarray's that a task holds itself.

**Test.** `test_census_changing_input.py::test_it_is_watched_whatever_the_form_of_its_graph`

**Review.** A reviewer gave such graphs to jobs, whose checks [still missed them](an-optimized-graph-hides-its-input.md). The censuses of optimized and inlined Datasets of three models and of altimetry were those of c3405da.

**Cost.** One more pass over those tasks before the copy.
