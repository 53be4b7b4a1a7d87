# The seven loads after the guesses were removed

2027-01-09. The question was whether the new checks of every cell, the rules for rounds and the tiles have cost an undisturbed job anything.
05d6177e and c1c169b7 ran in turn on an idle host of 32 cores, three times each after a warm-up, with the loads of [the earlier run](yardstick-at-the-end.md). Every answer was right.

| load | 05d6177e, seconds | c1c169b7, seconds | ratio of the medians |
| --- | --- | --- | --- |
| synthetic | 22.18, 23.43, 24.47 | 20.83, 23.60, 25.40 | 1.01 |
| rows | 2.97, 2.89, 3.46 | 2.97, 3.29, 3.31 | 1.11 |
| deflated | 1.96, 1.93, 2.17 | 1.87, 2.05, 1.92 | 0.98 |
| zarr | 1.95, 1.92, 2.14 | 2.03, 2.14, 1.92 | 1.04 |
| commits | 11.82, 12.58, 14.94 | 12.98, 13.64, 12.44 | 1.03 |
| tiny | 4.44, 5.05, 5.36 | 5.49, 5.45, 4.38 | 1.08 |
| trivial | 0.08, 0.09, 0.09 | 0.08, 0.06, 0.09 | 0.89 |

The host grew busier during the series. Only the median of `tiny` lies above the range of the release, and its last run was the quickest of all six.
So three runs cannot say whether `tiny` and `rows` have become slower. The bookkeeping of `RunAhead` is the first suspect for `tiny`, and has not been profiled.
