# A pool softens a hard mask

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of pools. It breaks promise 148.

**How it showed.** A callback assigned to a copy of an array with a hard mask. On a pool, that uncovered the masked cells. An array of small integers whose default fill value had been read was refused as another job.

**Cause.** NumPy's pickle leaves out that the mask is hard, and casts the fill value.

**Fix.** The cells, the mask, the fill value and the hardness are sent as they are.

**Test.** `test_state_on_a_pool.py`, the row "masks".

**Cost.** None.
