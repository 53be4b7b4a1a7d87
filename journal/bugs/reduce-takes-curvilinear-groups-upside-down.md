# `reduce` took a map of groups upside down on a curvilinear grid

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes.

**How it showed.** On NEMO's GYRE, `bw.reduce(field, "mean", by=basins[::-1])` gave 29.1 and 34.5 for 24.7 and 37.3, although `nav_lat` showed the order.

**Cause.** [Maps were compared](maps-of-coordinates-are-not-compared.md) among the fields of a call, and `by` is not one of them.

**Fix.** It is compared with the field in the same way.

**Test.** `test_coordinates.py::test_groups_whose_maps_of_coordinates_differ_are_refused`

**Review.** A reviewer grouped by a coordinate's name, by a DataArray, and a variable of `bw.open`. The answers were those of 5b6c6f27.

**Cost.** Eight rows of each map are read.
