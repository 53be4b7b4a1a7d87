# Fields of a curvilinear grid were paired although their longitudes and latitudes differed

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer.

**How it showed.** `bw.label(a, measure={"other": b})` took a `b` that was upside down, or another region of the same size, though its `nav_lat` said so.

**Cause.** Only indexes were compared, and such a grid has none along its rows and columns.

**Fix.** Maps of longitude or latitude that two fields have under one name are compared in four rows. The fields are refused if most points are more than three quarters of a step apart, so those of a staggered grid pass.

**Test.** `test_coordinates.py::test_fields_whose_maps_of_coordinates_differ_are_refused`, and the one after it.

**Review.** A reviewer tried the staggered points of NEMO's GYRE and of MITgcm's curvilinear grid; and POP's grid in float32, rounded, 360 apart, staggered near its pole, and with tiles of land. [Some fill values](maps-with-a-fill-value-are-refused.md) were refused, and so was [a staggered section](a-staggered-section-is-refused.md). [The map of `by`](reduce-takes-curvilinear-groups-upside-down.md) was not compared. All three are fixed.

**Cost.** Eight rows of each map are read. A field that is shifted on purpose must drop its coordinates, as one with an index must.
