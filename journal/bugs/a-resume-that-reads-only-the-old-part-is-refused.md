# A resume is refused although its call has read only the old part of a record

Group: scripts. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of [the fix for calls before the first append](a-call-before-the-first-append-reads-ahead.md), which made it. It breaks promise 186.

**How it showed.** A script appended to one record, reduced the first day of a second, appended to that, and failed. Its resume exited with 2, since the second "has been extended since the script first read it".
Before that fix it gave the right answer. Without the first append, it was always refused. Nothing is wrong or lost, but the saved work of later jobs cannot be used.

**Cause.** The guard knows which files a job has read, but not which cells.

**Why it stayed open.** Nothing was built. A lazy array may select its cells in any task. We kept the fix, since without it the same script gives a wrong answer if it reduces the whole record.

**Fix.** The analyst can now say what the guard could not know. With [`--exist-ok`](../records-that-are-ahead.md#the-rule-now), which the refusal names, the resume gives the right answer.

**Test.** `test_records_that_are_ahead.py::test_or_read_only_its_old_part`.
