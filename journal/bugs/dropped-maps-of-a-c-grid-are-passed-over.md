# Once the maps of a C-grid's cells were dropped, or renamed in a file, the census took other coordinates

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** The author of [the fix for renamed maps](renamed-maps-of-a-c-grid-are-passed-over.md). A reviewer repeated it.

**How it showed.** With status 0, `ds[["uo", "vo"]]` of a bent grid laid out as MOM6 gave 33 eddies for 27, at the places of its nominal axes. ROMS gave 8 for 10, and NEMO 25 for 27, from the maps of u's faces.
MOM6 and ROMS did the same once their maps were renamed and had lost their source, and so did a file of ROMS that was written after the renaming. So did `ds[["zos"]]`, with `ssh=`.

**Cause.** The cells' maps are known only by their names. Without them, `find_coordinates` falls back to u's own coordinates.

**Fix.** A Dataset is refused if its file has a known pair that it lacks (`_refuse_dropped_cells`). Any input is refused if it has an unused longitude and latitude on its cells (`check_no_unused_maps`).
Both let 1-D axes pass where they agree with those maps, so a regular grid is read as before, and so is the southern part of a tripolar one. The second lets the faces pass too, unless they have the names of ROMS or MOM6.

**Test.** `test_census_datasets.py::test_nominal_axes_are_not_taken_for_the_cells_of_a_c_grid_that_has_lost_their_maps`, `test_but_they_are_taken_where_they_are_true`, `test_nor_are_faces_taken_for_the_cells_of_a_c_grid_whose_maps_were_renamed`

**Review.** A reviewer tried regular grids of MOM6 whose maps were in float32, a turn apart, transposed, or had NaN or a constant in tiles of land. Those kept their catalogs, also when they were cut, reversed, coarsened or interpolated, and so did real files of NEMO and MITgcm.
True axes are refused beside maps on the cells that hold the corners, or radians without units, or a constant in many lone cells. Nothing says which of the two is meant there, and naming the axes lifts the refusal.

**Cost.** Those refusals, and a sample of the maps is read. Maps that are in no file which the census sees [still give another catalog](a-c-grid-without-the-maps-of-its-cells-gets-other-coordinates.md).
