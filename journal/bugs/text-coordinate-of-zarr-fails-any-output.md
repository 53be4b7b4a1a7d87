# A coordinate of text from Zarr 3 could not be written again

Group: library. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** A call with an `output` on the result of `by="time.season"` raised TypeError.

**Cause.** NumPy's text of varying width cannot be cast without a width.

**Fix.** It is converted by way of a list.

**Test.** `test_statistics.py::test_text_from_zarr_can_be_the_coordinate_of_another_output`

**Cost.** None.
