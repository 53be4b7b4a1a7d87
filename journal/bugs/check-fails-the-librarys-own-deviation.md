# `--check` fails the library's own standard deviation

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `bw.reduce(..., "std")` was called not associative.

**Cause.** Its accumulator keeps a rounding error, which the check compared.

**Fix.** The check is shown the counts, means and squares.

**Test.** `test_statistics.py::test_a_deviation_passes_the_check`

**Cost.** One more byte in each partial result.
