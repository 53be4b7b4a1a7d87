# A map in radians was refused as a second longitude

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for two longitudes](a-field-that-names-two-longitudes-gets-the-first.md), which brought it.

**How it showed.** xarray wrote a file with the coordinates `lon`, `lat` and `lon_rad`. It had given the right catalog, and now gave "'u' names both 'lon' and 'lon_rad' as its longitude".

**Cause.** Any map without units counts as a longitude if it has "lon" in its name.

**Fix.** Such a map is passed over if the chosen one is in degrees east, and most of their middle row lies over 5 degrees apart. The map of other points of the grid would lie within a cell.

**Test.** `test_census_datasets.py::test_a_map_in_radians_is_no_second_longitude_but_one_without_units_may_be`

**Cost.** None. A region within 5 degrees of Greenwich is still refused. Nobody but its author has attacked this fix.
