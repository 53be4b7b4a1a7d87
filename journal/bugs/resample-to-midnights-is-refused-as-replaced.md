# A field that was resampled to earlier dates was refused as replaced

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** Daily means at noon, in a store that had just been written, were refused after `resample(time="2D").nearest()`. It came with [an earlier fix](part-of-a-forecast-gets-the-old-dates.md).

**Cause.** Dates that begin before the store's were taken for those of an earlier forecast.

**Fix.** The store's dates are compared with [those that xarray loaded from it](moved-dates-escape-a-graph-that-dask-computes.md), and not with the script's.

**Test.** `test_changed_input.py::test_nor_are_coordinates_that_it_has_made_from_those_of_the_store`, its last case

**Review.** A reviewer reran the case that was found, which passed.

**Cost.** That of the other fix.
