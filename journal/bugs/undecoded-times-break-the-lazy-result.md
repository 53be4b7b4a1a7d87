# A lazy result decoded coordinates that had gone in as numbers

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** With `decode_times=False`, a call ran its whole job and raised ValueError for "months since 1955-01-01", or returned dates where the field had numbers. A coordinate with a space in its name was lost.

**Cause.** Decoding was turned off only for the variable.

**Fix.** Coordinates that went in as numbers are not decoded, and all are made coordinates again by name.

**Test.** `test_statistics.py::test_a_lazy_result_has_the_coordinates_that_went_in`

**Cost.** None.
