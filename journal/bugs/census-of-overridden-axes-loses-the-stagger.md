# The census of a C-grid whose stores were merged with `join="override"` and loaded was that of a B-grid

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients, with [the outer join](census-of-interleaved-axes-is-empty.md).

**How it showed.** The loaded Dataset gave 137 eddies where its stores have 127, with status 0.

**Cause.** The merge gives `v` the axes of `u`, and a loaded variable of Zarr does not say where it came from.

**Fix.** At first, the axes of each store were noted as xarray opened it. Openings are no longer watched. While the variables are lazy, their stores are compared.
Once they are loaded, their encoding still shows that they came from Zarr. So the census asks for `stagger=` unless the Dataset remembers one store that has both.

**Test.** `test_census_datasets.py::test_so_are_stores_whose_staggered_axes_a_merge_has_overridden`
