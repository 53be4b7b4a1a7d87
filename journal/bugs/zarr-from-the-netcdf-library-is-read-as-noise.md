# A compressed Zarr store from the NetCDF library was read as noise

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of 05d6177e.

**How it showed.** The census gave an empty or a wrong catalog, and `bw.open` gave numbers such as 1e189.

**Cause.** That library shuffles by the size of the cells, but writes the filter's `elementsize` as "0" (4.9.3) or 0 (4.10.1). We took any text for 4, and 0 for no shuffle, as numcodecs does.

**Fix.** The text "0" means the size of the cells. So does the number, if the array or its store has the library's attributes. Otherwise it is refused, with both of its meanings. Any other setting of unknown meaning is refused by name. xarray leaves such a store shuffled, so the census refuses cells that xarray has read from one.

**Test.** `test_writers.py`, and `test_stated_settings.py::test_another_size_is_refused` with its neighbors.

**Cost.** None.
