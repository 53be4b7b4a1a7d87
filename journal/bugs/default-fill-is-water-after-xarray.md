# Land with NetCDF's default fill was water once xarray had written its file again

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** A file without `_FillValue` was written again by xarray, as NetCDF or Zarr, or joined to one that has such a value and loaded. The census gave 469 eddies for 465, with status 0.

**Cause.** xarray leaves the default fill as a number, and gives the field a `_FillValue`, beside which the default does not apply.

**Fix.** The copy of a Dataset is refused if a field holds the default fill and has another. So is a file or store whose `_FillValue` is NaN, as xarray writes it, if its first plane does (`check_land_not_lost`).
That plane is read after a store's chunks have been listed, since the listing says best what is wrong with a store.

**Test.** `test_census_datasets.py::test_the_default_fill_is_not_water_once_xarray_has_given_its_field_another`

**Review.** The fix first left out Zarr, and a reviewer added it. Eight layouts without such land, written again by xarray as NetCDF and as Zarr, had the same outcome as before.

**Cost.** Each machine reads up to a million cells of the first plane of such a file before the job, and nearly every Zarr store is one: 120 requests for 112, in the test that counts them. Land outside those cells was [found only by a later fix](lost-land-of-later-planes-is-not-looked-for.md).
