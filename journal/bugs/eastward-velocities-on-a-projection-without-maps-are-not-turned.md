# Eastward velocities are taken to point along x, on a projection that the file does not name

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for projections with longitudes and latitudes](eastward-velocities-on-a-projection-are-not-turned.md). It is what remains of [a wider bug](the-grid-mapping-of-eastward-velocities-is-not-read.md).

**How it showed.** A file had only 1-D axes in km, no `grid_mapping`, and an eastward `u` that was 60 degrees from x. The census gave another catalog, with status 0. So it does if `u` has no `standard_name` that says "eastward".

**Cause.** On a plane, [east means along x](../../docs/spec/grids.md).

**Attempts.** A `grid_mapping` [is now read](the-grid-mapping-of-eastward-velocities-is-not-read.md). No fix is left to try: without one, the file is the same as that of a model on a plane, whose east is x.

**Fix.** An eastward `u` on coordinates of length, with neither a `grid_mapping` nor longitudes and latitudes, is refused until `--components east` says that x points east. A `u` that does not say that it is eastward means along x, which is no bug.

**Test.** `test_census_datasets.py::test_nor_along_those_of_a_projection_that_the_file_does_not_name`
