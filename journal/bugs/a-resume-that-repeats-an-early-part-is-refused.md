# A resumed script that has only repeated an early part of a record may not read it

Group: scripts. Kind: broken promise. Rank: 5. State: open.

**Found by.** An independent check of [the guard against reading ahead](calls-read-ahead-in-a-record-of-compute.md). It breaks promise 55.

**How it showed.** A script's `compute(append_dim=)` found its part in a record that already went on beyond it. The script then read the record, and failed. Its resume said that the record "has been extended since", although it had not changed. Nothing was wrong or lost.

**Cause.** An append with nothing to add does not note how long it has found the record. So a resume cannot tell whether that has grown.

**What was tried.** We refused only if a job of the program had noted an append. That gave two wrong answers, and we undid it.

**To avoid it.** Run the script as a new one.

**Test.** `test_records_that_are_ahead.py::test_nor_if_the_script_has_only_repeated_an_early_part`, which is expected to fail.
