# A lazy float32 field was refused after `interp` and then `shift`, `pad` or `concat`

Group: library. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** `bw.reduce(sst.interp(x=...).shift(time=1), "max")` raised BadInput about `output_dtypes`. That came with [an earlier fix](interp-in-the-graph-moves-a-threshold.md).

**Cause.** The first chunk, which is padding, is float32 and gives the field its type. The later ones are float64.

**Fix.** They are rounded to float32, as Dask rounds them in its own result.

**Test.** `test_masks.py::test_an_interpolation_whose_first_chunk_is_of_floats_is_rounded_as_dask_does`

**Review.** A reviewer shifted the other way, and followed the shift with a product, `where`, `fillna`, `chunk` and `astype`. Each maximum was xarray's.

**Cost.** None.
