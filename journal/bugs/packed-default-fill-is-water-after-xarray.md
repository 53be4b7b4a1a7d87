# The default fill of packed integers was water once xarray had written it unpacked

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** An int16 field had a `scale_factor`, no `_FillValue`, and -32767 on land. xarray wrote it again as real numbers, and the census took -32.767 m/s for water, with status 0.

**Cause.** xarray does not know NetCDF's default fill. In a file, the census looked for land that had become a value only if it was of ROMS.

**Fix.** Any field of NetCDF or Zarr whose `_FillValue` is NaN, as xarray writes it, is refused if its least value fills a patch with a sharp edge.

**Test.** `test_census_datasets.py::test_nor_is_the_default_fill_of_packed_integers_water_once_xarray_has_written_it_unpacked`, `test_nor_once_it_has_written_it_unpacked_as_zarr`

**Review.** A reviewer had xarray write files whose velocities were clipped, rounded, or 0 on land. None was refused, and each kept its catalog.
The fix first left out Zarr, where a reviewer got no eddies for 21. That is now refused too.

**Cost.** Each machine looks at up to a million cells of the first plane of such a file. Land that is only in later planes was [found only by a later fix](lost-land-of-later-planes-is-not-looked-for.md).
