# A fold was not seen after a stride, or along a column

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** One eddy on the fold was listed as two, with no refusal.

**Cause.** The search wanted twins within a quarter of a cell, and looked only along rows.

**Fix.** A side is a fold if parts of it face each other within about a cell. The outer columns are searched too, if they reach north of 45 degrees. Such grids need `--fold-is-edge`.

**Cost.** Such grids now need that option.

**Test.** `test_north_fold.py::test_a_fold_is_seen_after_a_stride_and_along_a_column`
