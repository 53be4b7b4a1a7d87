# A step held the 2-D coordinates of every DataArray in a callback's list

Group: library. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of [the fix for variables in containers](a-variable-in-a-container-gets-the-fold-of-another.md), which made it.

**How it showed.** A callback summed a list of 60 lazy DataArrays of 720 by 1,440 cells, each from its own file, on a periodic grid. Declaring `swap_ghosts` took 16 MB of the script's memory for each.

**Cause.** The step compares the north folds of all variables that the callbacks can reach, and so reads the longitudes and latitudes of each file. If those are compressed, HDF5 kept them in its cache of chunks, in each file that xarray holds open.

**Fix.** All maps but the first are read by the engine's reader, if they lie in a local NetCDF file that is still the one that xarray opened. They are all compared as before.

**Test.** `test_reachable_variables.py::test_a_step_does_not_hold_the_maps_of_every_day`.

**Cost.** The step still takes the time to read each map, unless it is given `like`.
