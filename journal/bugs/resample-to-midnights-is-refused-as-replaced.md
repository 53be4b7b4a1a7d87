# A field that was resampled to earlier dates was refused as replaced

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** Daily means at noon, in a store that had just been written, were refused after `resample(time="2D").nearest()`. It came with [an earlier fix](part-of-a-forecast-gets-the-old-dates.md).

**Cause.** Dates that begin before the store's were taken for those of an earlier forecast.

**Fix.** The store's dates are compared with [those that xarray loaded from it](moved-dates-escape-a-graph-that-dask-computes.md), and not with the script's.

**Test.** `test_moved_coordinates.py::test_a_notebook_may_write_a_store_and_open_it_and_analyse_it`, its last case

**Review.** A reviewer reran the case that was found, which passed.

**Cost.** That of the other fix.
