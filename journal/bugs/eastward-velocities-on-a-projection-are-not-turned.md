# Eastward velocities on the axes of a map projection were taken to point along x

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** A file had 1-D axes in km, 2-D longitudes and latitudes by which x is 60 degrees from the east, and an eastward `u`. The census took `u` to point along x, with status 0.

**Cause.** On 1-D axes the `standard_name` was not looked at.

**Fix.** Without `--components`, such a file is refused if x is over 5 degrees from the east in more than a tenth of the cells. With `--x lon --y lat` it is read as curvilinear, which is right.

**Test.** `test_census_datasets.py::test_eastward_velocities_are_not_taken_to_point_along_the_axes_of_a_projection`

**Review.** A reviewer tried axes that were 2 degrees off, reversed in x or y, or across the date line. Each kept the catalog of an earlier build, and only the one at 60 degrees was refused.

**Cost.** Each machine samples the maps of such a file. One without maps is [judged by its `grid_mapping`](the-grid-mapping-of-eastward-velocities-is-not-read.md), since a later fix.
