# An append drops the encoding of coordinates

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** "hours since 1950" became days since the first date, for all of the record.

**Cause.** Only the encodings of data variables were carried over.

**Fix.** Every variable is encoded as the record has it. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_a_record_keeps_the_encoding_of_its_dates`
