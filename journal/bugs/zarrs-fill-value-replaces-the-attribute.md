# The fill value of a Zarr array replaced the `_FillValue` of its attributes

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of 05d6177e.

**How it showed.** After a plain `ncks` from NetCDF to Zarr, the land was not masked, and the catalog was empty.

**Cause.** The reader assigned `fill_value` to `_FillValue`, as xarray does. In that store it is NetCDF's default, and the attribute has the file's 1e20.

**Fix.** Both are marks. In a store of the NetCDF library, so is its default fill. A Dataset gets the mark that xarray has dropped. A `fill_value` of 0 is [an exception](zarrs-default-fill-masks-water-beside-a-stated-mark.md).

**Test.** `test_stated_settings.py::test_both_fill_values_of_a_zarr_array_count`, `test_a_dataset_gets_the_fill_value_that_xarray_drops` and `test_writers.py`.

**Cost.** None.
