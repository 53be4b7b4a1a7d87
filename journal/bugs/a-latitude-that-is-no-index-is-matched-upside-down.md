# Fields were matched upside down if their 1-D latitude was no index

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** With `lat` along a dimension `y`, a field less its own `sortby("lat", ascending=False)` was not zero, and nothing was said.

**Cause.** Only indexes and 2-D maps were compared.

**Fix.** Such longitudes and latitudes are refused if they have the same values in another order. Other values still pass, since a section may be staggered.

**Test.** `test_likely_mistakes.py::test_fields_whose_latitudes_are_no_index_must_have_them_in_one_order`

**Cost.** None.

**Review.** [Long latitudes were read whole](long-latitudes-are-read-whole-to-compare-them.md), which is mended.
