# Land that xarray has written as a number is water, if the first plane has none

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A tester of the fixes for [the default fill](default-fill-is-water-after-xarray.md) and [that of packed integers](packed-default-fill-is-water-after-xarray.md).

**How it showed.** A file without `_FillValue` had a ridge that did not reach its first level, and xarray wrote it again. The census gave 28 eddies for 71 if it had been packed, as NetCDF and as Zarr, and 70 if not, with status 0.

**Cause.** xarray does not know NetCDF's default fill, and writes it as a value. The census looks for that only in the first plane, and of a large one only in the middle million cells.

**Attempts.** A build that looked at the deepest level refused those three files. It was not kept, since it only moves the gap: it gave 28 eddies for 55 where that level was all land, and 66 for 67 where cells fell dry in later snapshots.
A whole fix must look at every cell, which each machine cannot do before a job of terabytes. The workers could refuse the default fill of real numbers as they read. That was not built, and is left to try.
For packed land they would have to guess in each window, since the new file no longer says which number was the fill, and a wrong guess would end a sound job.

**To avoid it.** Give the model's own files, or mask the land with `.where` before you write it.

**Test.** `test_census_datasets.py::test_nor_is_the_default_fill_water_where_the_first_plane_has_no_land`
