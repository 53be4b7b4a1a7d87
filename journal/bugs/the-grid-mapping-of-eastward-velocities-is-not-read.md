# Eastward velocities were taken to point along x, whatever their `grid_mapping` said

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for projections with longitudes and latitudes](eastward-velocities-on-a-projection-are-not-turned.md).

**How it showed.** A file had only 1-D axes in km, a `grid_mapping`, and an eastward `u` that was 60 degrees from x. The census gave 66 eddies for 71, with status 0. The axes of a rotated pole were taken in the same way.

**Cause.** On a plane, east means along x, and the census did not read a `grid_mapping`.

**Fix.** `libs/grids/projection.cpp` has the formulas of CF's projections on a sphere. Without `--components`, the input is refused if its axes are over 5 degrees from east and north in more than a tenth of the cells.
So Mercator's projection, and a region near a central meridian, are read as before. For a projection that is missing or not known, the census asks for the option.
The copy of a Dataset has the projection too, from its file if the Dataset has dropped it.

**Test.** `test_census_datasets.py::test_nor_along_those_of_a_projection_without_maps`, `test_a_projection_is_refused_only_where_its_axes_are_turned`, `test_a_dataset_keeps_its_projection`, `test_a_projection_that_is_unknown_or_missing_is_not_guessed`

**Review.** In 260 random places on 13 kinds of projection, the census refused just the 55 in which PROJ, on the ellipsoid, has an axis over 5 degrees off.
A reviewer then compared the builds before and after on 22 layouts, each as a file and as two Datasets. `latitude_longitude`, a missing mapping beside degrees, falling axes and CF's long form kept their catalogs. [Mercator's projection and UTM in other words](plain-projections-in-other-words-are-refused.md) did not.

**Cost.** Eastward velocities on an oblique Mercator, a satellite's view, or most projections that have only a `crs_wkt`, need `--components east` even where their axes do point east.
A projection that the file does not name [cannot be known](eastward-velocities-on-a-projection-without-maps-are-not-turned.md).
