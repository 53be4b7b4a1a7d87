# A step loads the 2-D coordinates of every DataArray in a callback's list

Group: library. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of [the fix for variables in containers](a-variable-in-a-container-gets-the-fold-of-another.md), which made it.

**How it showed.** A callback summed a list of 60 lazy DataArrays of 720 by 1,440 cells, each from its own file, on a periodic grid. Declaring `swap_ghosts` took 16 MB of the script's memory for each.

**Cause.** The step compares the north folds of all variables that the callbacks can reach, and so reads the longitudes and latitudes of each file. The memory grows only if those are compressed, so it is probably HDF5's cache of chunks, in each file that xarray holds open.

**Why it is not fixed.** Nothing has been tried. We kept the fix, since the bug that it mended was a wrong answer.

**To avoid it.** Open the files with `bw.open`.

**Test.** `test_reachable_variables.py::test_a_step_does_not_hold_the_maps_of_every_day`, which is expected to fail.
