# The census of a lazy Dataset took masked land for water

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** The velocities were stacked from delayed reads of netCDF4, which gives masked arrays. The census had 137 eddies for 148, and none below the first level, with status 0.

**Cause.** The copy read each part by `values`, which drops the mask of Dask's result.

**Fix.** It takes Dask's result itself, with NaN for masked cells.

**Test.** `test_census_datasets.py::test_land_that_dask_has_as_a_mask_stays_land`

**Review.** A reviewer read the change, and found the same loss [in a job with an untested xarray](an-untested-xarray-drops-the-mask-of-dask.md).

**Cost.** None. A field of masked integers is still read without its mask.
