# The census of a C-grid whose stores were merged with `join="override"` and loaded was that of a B-grid

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients, with [the outer join](census-of-interleaved-axes-is-empty.md).

**How it showed.** The loaded Dataset gave 137 eddies where its stores have 127, with status 0.

**Cause.** The merge gives `v` the axes of `u`, and a loaded variable of Zarr does not say where it came from.

**Fix.** As xarray opens a store, the last two axes of each variable are noted. The note is found again by the tuple in `encoding["chunks"]`, which survives loading, slicing and copying.
The Dataset is refused if the points of one velocity lay between those of the other. Axes that differ by rounding pass.

**Test.** `test_census_datasets.py::test_so_are_loaded_stores_whose_staggered_axes_a_merge_has_overridden`

**Cost.** Each distinct axis stays in memory. Arithmetic on loaded values drops the encoding, and so does not show; nor does a store that was opened before the import. Those numbers [are a valid B-grid](../../docs/model-grids.md#from-python).
