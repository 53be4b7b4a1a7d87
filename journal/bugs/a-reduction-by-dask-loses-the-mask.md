# After a reduction by Dask, masked land counted as 0 or as its fill value

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer.

**How it showed.** A field was stacked from delayed reads of netCDF4, which give masked arrays. `bw.reduce(field.mean("time"), "mean")` was 14.99 where xarray had 19.99.

**Cause.** Small results that are computed before the job were kept by `np.asarray`, which drops a mask. Masked layers were ruled out only by their declared type, and `from_delayed` declares plain arrays. A variable of xarray that the engine does not translate, as with an untested version, lost its mask in the same way.

**Fix.** The results keep their masks, and the steps above a masked one are left to Dask. `unmasked` looks beneath xarray's lazy variables.

**Test.** `test_masks.py::test_a_mask_survives_what_is_computed_before_the_job`, and the one after it.

**Review.** A reviewer counted and added arrays of netCDF4, NumPy, Zarr, Dask and xarray in about 90 mixes, and compared 15 formulas over delayed masked reads with xarray. No mask was lost. A bare array of Zarr has none, so its fill value counts, as it did.

**Cost.** Dask, and not the engine, evaluates a formula over a masked result.
