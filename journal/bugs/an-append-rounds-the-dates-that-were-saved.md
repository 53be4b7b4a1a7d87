# An append rounds the dates that were saved

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** An analyst's work, tried as a new user would.

**How it showed.** An append gave `time` an encoding of days since 1900 in float32. The saved 01:00 became 01:01:52.

**Cause.** The record was decoded and encoded again, and only the encodings of numbers were compared.

**Fix.** The record's stored numbers are copied. Only the new part is encoded, and another encoding is refused. See [the design](../encoding-outputs.md).

**Cost.** An append can no longer change the encoding of its record.

**Test.** `test_encodings.py::test_a_record_keeps_the_encoding_of_its_dates`
