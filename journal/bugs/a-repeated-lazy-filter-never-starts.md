# A job over a filter that was applied many times never starts

Group: library. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A filter of three slices, applied n times, became 3^n reads. A graph of 1,000 operations beneath `rolling` raised RecursionError.

**Cause.** The translation copies a formula for each slice of it, and the graph was sized up by recursion.

**Fix.** Once the copies outnumber the layers twice over, the graph is left to Dask. It is sized up in a loop.

**Test.** `test_fields.py::test_a_repeated_filter_is_not_copied_for_each_slice`, `test_a_deep_graph_beneath_a_window_is_read`

**Cost.** None.
