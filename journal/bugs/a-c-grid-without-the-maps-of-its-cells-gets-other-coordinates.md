# A C-grid without the maps of its cells gets other coordinates

Group: input. Kind: wrong answer. Rank: 2. State: open.

**Found by.** The author of [the fix for renamed maps](renamed-maps-of-a-c-grid-are-passed-over.md). A tester repeated it.

**How it showed.** With status 0, `ds[["uo", "vo"]]` of a bent grid laid out as MOM6 gave 33 eddies for 27, at the places of its nominal axes. ROMS gave 8 for 10, and NEMO 25 for 27, from the maps of u's faces.
MOM6 and ROMS did the same once their maps were renamed and had lost their source, and so did a file of ROMS that was written after the renaming.

**Cause.** The cells' maps are known only by their names. Without them, `find_coordinates` falls back to u's own coordinates, as it must for output that comes without its grid file.

**Attempts.** A tester built a refusal of a staggered Dataset if its file has a known map that it lacks.
That caught every such Dataset that was tried, since each still led to its file. But it also refused `ds[["uo", "vo"]]` of a regular grid of MOM6, whose axes are true and whose catalog is right, so it was taken out. Nor does it see a file that is given by its path.
No fix is possible once the maps are dropped and no file is remembered: a bent grid and a regular one then have the same numbers.
Left to try: that refusal, only where the maps of the file differ from the coordinates that were chosen; and in `find_coordinates`, one for an unused longitude on the axes of the cells.

**To avoid it.** Keep the maps in the Dataset, and give `x=` and `y=` if you rename them. The census's first line names the coordinates that it used.

**Test.** `test_census_datasets.py::test_nominal_axes_are_not_taken_for_the_cells_of_a_c_grid_that_has_lost_their_maps`
