# A result keeps the valid range of its input

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An analyst's work, tried as a new user would.

**How it showed.** An anomaly from `compute` or `apply` had the range of the temperature, so the census took all of it for land. A copy with a finer `scale_factor` lost its 8 eddies.

**Cause.** `reduce` and `map_overlap` dropped the range by one list of attributes, and `compute` and `apply` had another.

**Fix.** Values lose all attributes of their storage, by one list. Stored numbers, and the fields of `write_field`, keep a range only if every cell lies within it. See [the design](../encoding-outputs.md).

**Cost.** Most outputs no longer have a valid range. A program that reads that attribute must take it from the input.

**Test.** `test_encodings.py::test_a_range_of_the_input_hides_no_result`, `test_encodings.py::test_stored_numbers_keep_their_range_if_it_is_true`, `test_encodings.py::test_write_field_refuses_a_range_that_its_cells_contradict`
