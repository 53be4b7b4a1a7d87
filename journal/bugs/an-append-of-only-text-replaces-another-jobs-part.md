# An append of only text replaces another job's part

Group: output. Kind: lost data. Rank: 2. State: fixed.

**Found by.** Reading the code of appending.

**How it showed.** Of two appends to a record that has no variable of numbers, the one that had read it first replaced what the other had added.

**Cause.** Such a record is written by the script and not by the blocks, and that route ignored which record had been read.

**Fix.** It fails unless the file that it may replace is the one that it has read. See [the design](../encoding-outputs.md).

**Test.** `test_encodings.py::test_a_record_of_nothing_but_text_is_not_replaced_if_another_job_has_extended_it`
