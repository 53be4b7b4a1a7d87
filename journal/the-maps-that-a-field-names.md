# The maps that a field names go before its axes

2027-01-09

## The problem
A field can have both 1-D axes and a 2-D longitude and latitude. The census took the axes unless the first or last row of a latitude in the same file was bent. So a polar stereographic grid had areas 12% too small and no polarity,
and MOM5's eddies lay over a degree from their places if the grid file had other names for its dimensions, or was not given.

## Which to use
| option | for | against |
| --- | --- | --- |
| always the maps | one rule | a regular grid with redundant maps would get another catalog than before, and the slower geometry |
| the maps if some rows differ from the axes | quick | a sample misses a grid that is stretched in one region |
| **the maps if any cell differs by over 1e-4 degrees** | exact, and a regular grid keeps its catalog | maps that agree with the axes are read whole, once on each machine |

The rows are compared from the north, where a tripolar grid shows in the first band. Axes of length never agree with angles, so beside them the maps are always used.
On a projection `u` and `v` point toward rising x and y, and rasters often begin in the north. So the axes give the components, and the maps must confirm that y lies to the left of x.

Inverting the `grid_mapping` would also serve files that have no maps. It needs an ellipsoid and a datum for each projection, which is PROJ's work. Such a file stays a plane, with a warning.

## Maps that are not there
`coordinates` often names variables that were dropped, such as `time_centered`, so only a missing longitude or latitude is refused, and only its name can tell. Refusing every such name would stop ordinary files:
renaming the axes in xarray leaves their old names in the attribute. So the plain words are taken for other names of axes that have plain names too. Any other file needs `--x` and `--y` once.

Maps on dimensions of other names are matched by their shape. If they are square, the shape does not give their order, so they need `--x` and `--y` unless their axes have roles.
If they share one dimension with the field, they are those of another point of a staggered grid, and are not its own.

## The other places that were examined
| what a file states | now |
| --- | --- |
| maps in radians, or names parted by commas | used |
| a 1-D longitude and latitude along axes of length | used |
| maps that only `v` names, one map alone, maps of another shape or in unknown units | refused, if the axes would be used and may be false |
| unnamed maps in a grid file, beside a B-grid's axes | refused if they differ, as for a C-grid |
| `bounds`, `cell_measures`, the Earth's radius in a `grid_mapping` | not used: the definition computes areas from the cells' centres, on its own sphere |
