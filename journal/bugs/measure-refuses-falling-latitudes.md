# `measure` refuses a field whose latitudes fall

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An analyst's work, tried as a new user would.

**How it showed.** With a census's labels and such a field, it said that a field cannot have five dimensions.

**Cause.** A dimension of the labels was matched only to one with the same coordinate in the same order.

**Fix.** The labels are reversed if that makes them match.

**Test.** `test_measure.py::test_the_dimensions_of_a_census_are_matched_by_their_coordinates`
