# The census of a C-grid that xarray had merged and loaded was empty

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** `u` and `v` lay in two stores, on staggered axes of the same names. After `open_mfdataset(...).load()` the census gave 0 eddies for 127, with status 0.

**Cause.** xarray's outer join interleaves such axes, so that no cell has both velocities. Loaded variables of Zarr do not say where they came from.

**Fix.** A Dataset is refused if each velocity has values in its first plane, but no cell there has both.

**Test.** `test_census_datasets.py::test_velocities_on_axes_that_a_merge_has_interleaved_are_refused`

**Review.** A reviewer ran the case that first showed it, which is refused, and NEMO's merged files, which pass. [`join="override"`](census-of-overridden-axes-loses-the-stagger.md) was still wrong.

**Cost.** Two more planes are read.
