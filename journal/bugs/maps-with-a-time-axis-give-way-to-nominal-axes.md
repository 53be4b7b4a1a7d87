# Maps with an axis of time gave way to MOM5's nominal axes

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the census and its outputs.

**How it showed.** In a file of `xr.concat(..., coords="all")`, even of one day, the eddy at 3° E, 17° N was listed at 0° and 15°.

**Cause.** `has_nominal_axes` passed over a latitude with more than two axes. So did the reference.

**Fix.** Both look at its first plane. Maps with leading axes of length 1 are used.

**Cost.** A file with such maps for several snapshots is refused, since the engine reads no coordinate that may move. `bw.census` takes its Dataset, and compares the maps. With `x=`, or without 1-D axes, that Dataset must first be loaded, as before.

**Test.** `test_census_of_copies.py::test_maps_with_an_axis_of_time_do_not_give_way_to_nominal_axes`
