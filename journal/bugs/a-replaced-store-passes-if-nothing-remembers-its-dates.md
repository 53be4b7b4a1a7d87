# A replaced store passes if the script has reduced its dates away, and kept nothing that has them

Group: input. Kind: unnoticed change. Rank: 3. State: open.

**Found by.** Mending [the same fault where the Dataset is kept](a-replaced-store-passes-once-time-is-reduced-away.md). It breaks promise 89.

**How it showed.** The store of `xr.open_zarr(path).sst.groupby("time.day").mean()` is replaced between that line and the call, by one of the same shape. The call gives the new cells under the old days, just as xarray does. So it does under latitudes that were put in another order, if the script has kept only a formula. Maps of coordinates that it has loaded are not compared either, since scripts often take those from a file of the grid. Nor are dates that are no dimension, once `.load()` or `swap_dims` has made them look like the script's own.

**Cause.** Nothing in the process has the old dates any more, and xarray keeps no time of the opening.

**Attempts.** The array is the same object whether or not the store was replaced, so a rule could only refuse both. That would refuse the mean over time of every remote store, unless its Dataset is kept. Only a hook in xarray could tell the two apart.

**Test.** `test_moved_coordinates.py::test_a_move_shows_although_no_array_has_the_dates_any_more`, which is expected to fail.

**To avoid it.** Keep the opened Dataset in a variable.
