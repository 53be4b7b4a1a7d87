# `reduce` counted 0 in a group without cells, where xarray gives NaN

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A tester of the clients and connectors.

**How it showed.** A month that the field lacks had the count 0, while its sum and mean were NaN.

**Cause.** The engine's counts are integers, and only extremes were made NaN afterwards.

**Fix.** Counts are too. A group whose cells are all NaN still counts 0.

**Test.** `test_statistics.py::test_a_group_without_cells_has_no_count`

**Cost.** Such counts are floats, and are written from the script's memory. Lazy groups are read once more to find the empty ones.
