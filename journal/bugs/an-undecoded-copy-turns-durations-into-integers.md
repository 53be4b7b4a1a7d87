# An undecoded copy turns durations into integers

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of [the new encodings](../encoding-outputs.md).

**How it showed.** A copy of a file that was opened with `decode_times=False` read back with integers in place of durations.

**Cause.** The attribute `dtype`, by which xarray knows them, was dropped with the others of storage.

**Fix.** Numbers keep it if it names a duration.

**Test.** `test_encodings.py::test_a_copy_of_durations_that_were_not_decoded_holds_durations`
