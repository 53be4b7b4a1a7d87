# A mask of 0 and 255 gave an empty catalog

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, from a lead.

**How it showed.** A `uint8` mask with 255 for the sea gave 0 eddies for 22, with status 0: from a Dataset, from NetCDF and from Zarr.

**Cause.** Without a `_FillValue`, 255 is NetCDF's default fill, and a missing cell of a mask is land.

**Fix.** Such a mask is refused if its first level has 255 and nothing else above 0. It is not read as sea, since a mask of 1 and 255 means the opposite.

**Test.** `test_census_datasets.py::test_a_mask_whose_sea_is_the_default_fill_is_not_taken_for_land`

**Cost.** The first level of such a mask is read up to its first cell of sea. A region that is all land, and marked so by the default fill, is refused too.
