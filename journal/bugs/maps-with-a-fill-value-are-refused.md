# Fields of one grid were refused if a map had a fill value for tiles of land

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes.

**How it showed.** On POP's grid, one field had -999 or 9999 in most of its longitudes, and the other had them all. The call said that they differed. This came with [the comparison of maps](maps-of-coordinates-are-not-compared.md).

**Cause.** Only NaN, 0, -1 and huge numbers were known as marks of land.

**Fix.** A number that changes along neither axis is no position, and is left out.

**Test.** `test_coordinates.py::test_maps_may_have_any_number_for_tiles_of_land`

**Cost.** None.
