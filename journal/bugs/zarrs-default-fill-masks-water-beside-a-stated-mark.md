# Zarr's default fill of 0 masked water beside a stated `_FillValue`

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** [An independent check](../reviews/readers-and-maps-after-05d6177e.md) of the fixes that followed 05d6177e.

**How it showed.** A packed store of version 2, written with zarr and given a `_FillValue` of -32767, had 7,664 missing cells in place of 192. The catalog was empty.

**Cause.** Both marks counted, although the writer had chosen only one. Version 2 gets a `fill_value` of 0 unless another is given.

**Fix.** Beside a `_FillValue`, a `fill_value` of 0 is a number. xarray masks those zeros, so a Dataset that is not read from its store is refused if its first plane has any.

**Test.** `test_stated_settings.py::test_zarrs_default_fill_of_0_is_water_beside_another_mark`

**Cost.** Land that such a store holds as 0 needs `--zero-is-land`.
