# Eastward velocities are taken to point along x, on a projection that has no longitudes and latitudes

Group: input. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A tester of [the fix for projections that have them](eastward-velocities-on-a-projection-are-not-turned.md).

**How it showed.** A file had only 1-D axes in km, a `grid_mapping`, and an eastward `u` that was 60 degrees from x. The census gave 66 eddies for 71, with status 0.

**Cause.** On a plane, [east means along x](../../docs/spec/grids.md). The census does not read a `grid_mapping`.

**Attempts.** A build that refused every such field with a `grid_mapping` refused this file. It was not kept, since it also refused one on Mercator's projection, whose catalog is right today.
To tell them apart takes the formulas of each projection. That was not built, and is left to try.
Without a `grid_mapping` no fix is possible: the file is then the same as that of a model on a plane, whose east is x.

**To avoid it.** Add 2-D longitudes and latitudes, and name them with `--x` and `--y`.

**Test.** `test_census_datasets.py::test_nor_along_those_of_a_projection_without_maps`
