# Long latitudes in another order were matched by position

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, as the limit of [the fix that compares only their ends](long-latitudes-are-read-whole-to-compare-them.md).

**How it showed.** Two fields of 1.5 million observations were paired cell by cell, although two observations had changed places in one of them.

**Cause.** Of a latitude with over 1,048,576 cells that is no index, only the ends were compared.

**Fix.** Both lines are read in parts, for a checksum of their values and one of their order. The same values in another order are refused.

**Test.** `test_likely_mistakes.py::test_also_if_only_some_in_the_middle_have_changed_places`

**Cost.** Each machine reads both lines once before the job, unless they are the same array.

**Review.** A reviewer compared long lines with a NaN, in memory, in Dask and in a file. Equal ones passed, and two swapped cells were found.
