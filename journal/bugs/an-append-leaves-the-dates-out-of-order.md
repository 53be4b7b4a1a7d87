# An append leaves the dates out of order

Group: output. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** An analyst's work, tried as a new user would.

**How it showed.** `compute(append_dim=)` took a date before the record's last.

**Cause.** Only equal labels were looked for.

**Fix.** Such a date is refused, unless the record is out of order already. See [the design](../encoding-outputs.md).

**Cost.** A part that comes late cannot be appended.

**Test.** `test_encodings.py::test_a_date_before_the_end_of_the_record_is_refused`
