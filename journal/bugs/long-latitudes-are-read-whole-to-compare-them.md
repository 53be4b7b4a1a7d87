# Latitudes that are no index were read whole, however long

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the comparison of their order](a-latitude-that-is-no-index-is-matched-upside-down.md).

**How it showed.** For two lazy fields of 40 million observations, the comparison took 1.3 GB.

**Cause.** A 1-D latitude was taken to be short, but observations and unstructured grids have one for each cell.

**Fix.** Beyond 1,048,576 cells only the two ends are compared, which shows a line that is reversed.

**Test.** `test_likely_mistakes.py::test_so_must_they_if_they_are_too_many_to_be_read_at_once`

**Cost.** Such long lines in any other order were matched by position, [which is mended](long-latitudes-in-another-order-are-matched-by-position.md).
