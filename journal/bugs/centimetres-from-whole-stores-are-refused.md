# A Dataset in cm/s was refused although each of its stores had both velocities

Group: library. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes.

**How it showed.** `bw.census(xr.open_mfdataset(stores, engine="zarr").load())` asked for `stagger=`, and so did one store after `where`, `fillna` or `merge`. Of 34 such Datasets, 26 were refused. All had been answered before [the copy was compared with its files](a-copy-converts-centimetres-unlike-its-files.md).

**Cause.** xarray records no source for a variable of Zarr, so these looked like a Dataset that was merged from a store for u and one for v.

**Fix.** When xarray opens a local store, Blockwork notes which dict of `preferred_chunks` each variable got. The coordinates keep that very object through arithmetic, so it leads back to the store, whose layout then decides.

**Test.** `test_census_datasets.py::test_centimetres_are_not_refused_if_each_store_has_both_velocities`

**Cost.** A small dict is kept for each variable of Zarr that a script opens. A Dataset that has lost its `source` is still refused if its store is remote, or was opened before Blockwork was imported.
