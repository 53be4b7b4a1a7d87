# A Zarr array of five axes is refused if its chunks reach beyond the axis of length 1

Group: input. Kind: broken promise. Rank: 4. State: open.

**Found by.** Mending [the same refusal of NetCDF files](some-files-of-five-axes-are-refused.md). It breaks promises 127 and 204.

**How it showed.** `bw.open` refused an array with one member, whose chunks had room for four. Nothing was wrong or lost.

**Cause.** The reader has four axes. It leaves out a fifth of a Zarr array only if the chunks have one cell along it.

**Why it is not fixed.** Nothing has been tried. The step that cuts an HDF5 chunk would have to follow Zarr's shards and transposed chunks too.

**To avoid it.** Open the store with xarray, and select the one member there.

**Test.** `test_five_axes.py::test_so_is_such_an_array_of_zarr`, which is expected to fail.
