# A memory map that the job fills is taken for changed input after a recovery

Group: input. Kind: broken promise. Rank: 3. State: open.

**Found by.** The author of [the fix for Zarr arrays](a-filled-zarr-array-is-changed-input-after-a-recovery.md), as its limit.

**How it showed.** A callback of a re-readable job handed a writable map to a function that wrote to it. A worker was killed before the first commit, and the job ended in "an input file has changed". Without the kill it finished.

**Cause.** A map that is handed on counts as input, and the engine compares that whenever a worker has loaded its blocks.

**Attempts.** A Zarr array is left to the workers, which see each read and write. They do not see [all those of a map](an-array-that-is-open-for-writing-can-change-after-loading.md), so to leave it out would trade this refusal for wrong answers.

**To avoid it.** Name its variable in `job.leave_out_of_fingerprint`, as the message says.

**Test.** `test_changed_input.py::test_even_if_a_block_is_loaded_again_afterwards[a map]`, which is expected to fail.

**Cost.** None.
