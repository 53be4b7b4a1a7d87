# `reduce` matched groups to a variable of `bw.open` by position

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** With a map of basins whose latitudes run the other way, the north got the south's mean.

**Cause.** The groups were compared with `coords`, which such a variable lacks.

**Fix.** They are compared with its own coordinates, and refused as for a DataArray.

**Test.** `test_dimensions.py::test_groups_are_matched_to_the_coordinates_of_an_opened_variable`

**Cost.** None.
