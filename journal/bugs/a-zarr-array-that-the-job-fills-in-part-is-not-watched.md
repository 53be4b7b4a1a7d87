# One part of a Zarr array could change unseen while the job filled another

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for writable arrays](an-array-that-is-open-for-writing-can-change-after-loading.md).

**How it showed.** A job wrote one row of an array and read the other twice. That was rewritten in between, and the job gave old and new cells with status 0.

**Cause.** One write made the whole array the job's own.

**Fix.** Only the chunks that it writes are. The whole array still is if the job writes its metadata, or [for a host that learns of another's writes](an-array-that-is-open-for-writing-can-change-after-loading.md).

**Test.** `test_changed_input.py::test_an_array_that_callbacks_name_may_not_change`

**Cost.** The host's log and the saved states name each chunk that is written. A chunk that a callback has another program rewrite between two reads is now refused even if the job also writes to the array through Zarr, as it already was otherwise.
