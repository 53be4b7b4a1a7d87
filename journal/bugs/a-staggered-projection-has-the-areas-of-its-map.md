# A C-grid on a projection had the areas of its map

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** [An independent check](../reviews/readers-and-maps-after-05d6177e.md) of the fixes that followed 05d6177e.

**How it showed.** A polar stereographic C-grid with longitudes and latitudes for its cells alone had areas 12% too small, and was told to add those maps. If `u` named them, it was refused since a map of 50 by 60 cells was "no map of its 50 by 60 cells".

**Cause.** Maps were looked for only on the axes of `u`.

**Fix.** Beside axes of length, the maps of the cells are used if `u` names them or is on a projection. The specification and the reference say the same.

**Test.** `test_census_named_maps.py::test_also_if_it_is_staggered_and_has_maps_only_for_its_cells`

**Cost.** None.
