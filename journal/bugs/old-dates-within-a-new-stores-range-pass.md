# A part of a replaced forecast gets its old dates if they all lie within the new range

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The developer of the fix for [a part of a forecast](part-of-a-forecast-gets-the-old-dates.md), as a limit of that fix. A reviewer reproduced it.

**How it showed.** A script opened a store of 1 to 3 February with Dask, and took `(sst - 273.15)[1:]`. The store was replaced by a run that began 12 hours later. `bw.reduce` gave the new cells under the old dates, the 2nd and the 3rd.

**Cause.** Fewer dates than the store's, which lie between its own, are [taken for the script's work](coarsen-or-reindex-is-refused-as-replaced.md), since `coarsen` gives just such dates.

**Fix.** The store's dates are compared with [those that xarray loaded from it](moved-dates-escape-a-graph-that-dask-computes.md), and not with the script's.

**Test.** `test_moved_coordinates.py::test_new_cells_never_get_old_dates`

**Review.** A reviewer tried 1,392 combinations of an unchanged coordinate's type, attributes, library and options. Refused were [padded units](padded-units-are-refused-as-replaced.md), which is mended; and, which is not, units that are not UTF-8 under h5netcdf, and a boolean axis with a scale or units of time.

**Cost.** That of the other fix.
