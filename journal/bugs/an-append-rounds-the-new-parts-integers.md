# An append rounds the new part's integers

Group: output. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** An int64 of 2^60 + 1 that was appended to a record of uint64 was rounded.

**Cause.** The parts were joined as float64, and only the earlier one was checked.

**Fix.** Both parts are checked, in the blocks that write them. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_no_integer_is_rounded_by_an_append`
