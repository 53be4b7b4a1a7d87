# Labelling rounds integers beyond 2^53

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `bw.label` gave minima and maxima that no cell held. In C++, an `Array<long long>` was read as doubles, and a cell's kind was cut to 32 bits.

**Cause.** Each was converted without a check.

**Fix.** A region's extremes carry what a double lacks of them, and come back as integers if they would be rounded. All 64-bit integers are read as such, and a kind that does not fit is refused.

**Test.** `test_label.py::test_the_extremes_of_large_integers_are_exact`, `Labelling.CutsNoKindAndRoundsNoInteger`

**Cost.** 16 more bytes for each region and field, and a new refusal in C++.
