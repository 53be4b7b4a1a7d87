# A coordinate of text keeps a call from being closed

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of Python's calls. It breaks promise 180.

**How it showed.** A pool and a resume refused `bw.reduce` on an ensemble whose members have names, as running code that its fingerprint may not cover.

**Cause.** pandas 3 keeps an index of text in an array of Arrow, whose pickle names functions of `pyarrow`. That was not among the packages from which xarray builds its own operations.

**Fix.** It is now.

**Test.** `test_closed_calls.py`, the row "a coordinate of text".
