# An append refuses what the first call took

Group: library. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** The same arguments failed in a later call: a `_FillValue` of 1e20 in float32, an `add_offset`, a rounded variable without time, categories, pandas' Int64, bins and a stacked axis.

**Cause.** What was given was compared with what had been read back.

**Fix.** The new part is encoded first, and only stored values are compared. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_what_the_first_call_took_the_next_takes`
