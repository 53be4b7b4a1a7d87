# The census of a C-grid whose stores were merged with `join="override"` and loaded was that of a B-grid

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients, with [the outer join](census-of-interleaved-axes-is-empty.md).

**How it showed.** The loaded Dataset gave 137 eddies where its stores have 127, with status 0.

**Cause.** The merge gives `v` the axes of `u`, and a loaded variable of Zarr does not say where it came from.

**Fix.** At first, the axes of each store were noted as xarray opened it. Openings are no longer watched, so the merge is now refused only while its variables are lazy, and so still name their stores.
Once it is loaded, the Dataset says that `u` and `v` share their points, as `join="override"` asked. It has the same numbers as a valid B-grid, so that is no bug.

**Test.** `test_census_datasets.py::test_so_are_stores_whose_staggered_axes_a_merge_has_overridden`
