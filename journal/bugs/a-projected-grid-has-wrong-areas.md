# A grid on a projection had the areas of its map

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check.

**How it showed.** On a polar stereographic grid, areas near the pole were 12% too small, and the catalog had no polarity.

**Cause.** Axes of length were taken for a plane, although the fields named 2-D longitudes and latitudes.

**Fix.** [The maps are used](../the-maps-that-a-field-names.md), and the axes give only the directions of `u` and `v`.

**Test.** `test_census_named_maps.py::test_a_projection_has_true_areas_and_polarity`
