# A resumed script reads ahead in a record that `compute` has extended

Group: scripts. Kind: wrong answer. Rank: 2. State: open.

**Found by.** An independent check of outputs.

**How it showed.** A loop appended a part with `compute(append_dim=)`, opened the record by its path, and summed it. Its resume printed 20, 20, 30 in place of 10, 20, 30, with status 0. The script's own code reads ahead in the files of a census too, where only the library's calls are refused.

**Cause.** The first append finds its part in the record, and passes. The call after it then opens the longer record, and computes from that.

**What was tried.** Nothing yet. The census refuses a call that reads an output which is ahead of the script, and `compute` could do so when its part does not end the record. It must do that only in a resumed script, since any script may repeat an early part and then read the whole record.

**Test.** `test_records_that_are_ahead.py::test_a_resumed_script_does_not_read_ahead_in_a_record_of_compute`, which is expected to fail.

**To avoid it.** Use the Dataset that the append returns, which ends with its own part.
