# A resumed script that has only repeated an early part of a record may not read it

Group: scripts. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** An independent check of [the guard against reading ahead](calls-read-ahead-in-a-record-of-compute.md). It breaks promise 55.

**How it showed.** A script's `compute(append_dim=)` found its part in a record that already went on beyond it. The script then read the record, and failed. Its resume said that the record "has been extended since", although it had not changed. Nothing was wrong or lost.

**Cause.** An append with nothing to add does not note how long it has found the record. So a resume cannot tell whether that has grown.

**What was tried.** We refused only if a job of the program had noted an append. That gave two wrong answers, and we undid it.

**Fix.** The guard is gone. Such an append needs [`exist_ok`](../records-that-are-ahead.md#the-rule-now) in its first run already, and with that the resume reads the record.

**Test.** `test_records_that_are_ahead.py::test_or_if_the_script_has_only_repeated_an_early_part`.
