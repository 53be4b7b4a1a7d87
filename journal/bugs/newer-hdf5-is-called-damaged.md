# A file in a newer format of HDF5 was called damaged

Group: input. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** An independent check that opened data as it is published.

**How it showed.** A NetCDF-4 file that h5py had written with `libver="v114"` was "truncated, damaged or not NetCDF". `bw.census` said so of a Dataset too, which xarray read well.

**Cause.** We recognised only a newer layout of a dataset in the root group. HDF5 1.12 also has a new version of types, which the attributes of dimension scales use.

**Fix.** Whenever the NetCDF library fails, we open every object and its attributes, and look for a message whose version HDF5 does not know. The refusal then names the format, and a Dataset is read through xarray.

**What was tried.** A handler from `H5Eset_auto2` never heard of the error of `H5Aiterate2`, so we walk the stack after each call.

**Test.** `test_newer_hdf5.py`.
