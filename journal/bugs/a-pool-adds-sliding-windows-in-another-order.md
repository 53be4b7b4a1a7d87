# A pool adds the cells of sliding windows in another order

Group: identity. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** An independent check of pools. It breaks promise 148.

**How it showed.** `sliding_window_view(x, 365).mean(-1)` had other last bits on a pool than on the client's host. 66255f74 gave the same bits.

**Cause.** 4eda7092 rebuilds a strided array with its axes in the order of their strides. Of two with equal strides it made the first the inner one, and NumPy takes the last.

**Fix.** It takes the last.

**Test.** `test_one_answer.py`, the row "sliding windows".

**Cost.** None.
