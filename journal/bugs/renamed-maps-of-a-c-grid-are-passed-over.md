# Once the maps of a C-grid's cells were renamed, the census took other coordinates

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients, for ROMS, and another, for MOM6.

**How it showed.** After `ds.rename(lon_rho="lon", lat_rho="lat")`, a Dataset of ROMS gave 81 eddies for 82, with status 0. MOM6's gave 78 for 80 once `geolon` and `geolat` were renamed.

**Cause.** The cells of a C-grid are known only by the names of their maps. Without them, the census falls back to u's faces, or to the nominal axes.

**Fix.** The Dataset is refused, with the remedy `x=` and `y=`, if one of its longitudes has a new name, and its file has a known one on the same axes (`_refuse_renamed_cells`).

**Test.** `test_census_datasets.py::test_nor_are_faces_taken_for_the_cells_of_a_c_grid_whose_maps_were_renamed`

**Review.** A reviewer gave ROMS a second name for its maps, and renamed NEMO's `nav_lon`: neither was refused. Maps that are dropped, or that remember no file, gave another catalog until [a later fix](dropped-maps-of-a-c-grid-are-passed-over.md).

**Cost.** That refusal. The census's first line names the coordinates that it used.
