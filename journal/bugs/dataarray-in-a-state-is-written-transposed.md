# A DataArray in a state was written and reduced by position

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** `weight * tile` has its dimensions in another order than `tile * weight`. With square blocks, each was written and reduced transposed.

**Cause.** Its names were dropped, and only its shape was compared.

**Fix.** `Dimensions.arranged` puts its axes in the grid's order, for `write_field`, for the library's steps and for what the function of `map_overlap` returns.

**Test.** `test_dimensions.py::test_a_dataarray_in_a_state_is_matched_by_name`, `test_so_is_one_that_the_function_of_map_overlap_returns`

**Cost.** None.
