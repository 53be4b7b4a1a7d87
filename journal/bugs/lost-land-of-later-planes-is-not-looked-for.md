# Land that xarray had written as a number was water, if the first plane had none

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for [the default fill](default-fill-is-water-after-xarray.md) and [that of packed integers](packed-default-fill-is-water-after-xarray.md).

**How it showed.** A file without `_FillValue` had a ridge that did not reach its first level, and xarray wrote it again. The census gave 28 eddies for 71 if it had been packed, as NetCDF and as Zarr, and 70 if not, with status 0.

**Cause.** xarray does not know NetCDF's default fill, and writes it as a value. The census looked for that only in the first plane, and of a large one only in the middle million cells.

**Fix.** The workers look at every cell as they read it (`apps/census/input/lost_land.cpp`). The default fill of real numbers is refused at once, beside any `_FillValue`, unless it bears only on cells that are land anyway. `ModelGrid::velocities` refuses it too, in a file of xarray's.
No window can tell packed land, so each block only counts the shapes of the cells with a field's least and greatest value. The last merge judges the whole input, before the catalog is published.
The land of packed ROMS output lies between those values, so all of its first plane is read before the job.

**Test.** `test_census_datasets.py::test_nor_is_the_default_fill_water_where_the_first_plane_has_no_land`, `test_nor_where_it_falls_dry_later_and_its_coast_is_the_side_of_a_block`, `test_nor_beside_another_fill_value_nor_in_a_job_of_ones_own`,
`test_the_land_of_roms_is_seen_in_the_outer_rows_of_a_large_plane`. `test_but_water_whose_extremes_fill_patches_is_not_taken_for_land` has what must not be refused.

**Review.** A reviewer compared the builds before and after on about 240 inputs, most of them made from real altimetry and POP's output: clipped, rounded, coarsened, repeated, and with land filled by zeros or by the nearest water. None of the real ones was newly refused.
The refusal at the end was the same after deaths, under either recovery and on `resume`, and left no catalog, labels or map. But it [depended on the blocks](the-refusal-of-packed-land-depends-on-the-blocks.md), and [fill values that did no harm were refused](harmless-fill-values-are-refused.md).
A strip of even inflow with a sharp edge, at the extreme of both velocities, is still refused, since it has the numbers of packed land.

**Cost.** One more pass over real numbers that have a `_FillValue`: 0.60 s of user time for 0.50 s, on 134 million cells and a busy machine. A block whose extreme value fills a patch also reads three of its neighbors' rows and columns.
Packed land is refused only at the job's end. [Some of it cannot be told from water](lost-land-outside-the-first-plane-is-water.md).
