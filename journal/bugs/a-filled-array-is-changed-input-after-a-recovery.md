# A memory map that the job fills is taken for changed input after a recovery

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The author of [the fix for Zarr arrays](a-filled-zarr-array-is-changed-input-after-a-recovery.md), as its limit.

**How it showed.** A callback of a re-readable job handed a writable map to a function that wrote to it. A worker was killed before the first commit, and the job ended in "an input file has changed". Without the kill it finished.

**Cause.** A map that is handed on counts as input, and the engine compares that whenever a worker has loaded its blocks.

**Attempts.** A Zarr array is left to the workers, which see each read and write. They do not see [all those of a map](an-array-that-is-open-for-writing-can-change-after-loading.md), so to leave it out would trade this refusal for wrong answers.

**Fix.** A map that is handed to a function is input, since nothing tells the job's write from another program's. So the job is now refused with or without a death, and the message names the remedy of one step, `leave_out_of_fingerprint`. That refusal is no bug; see [the design](../declared-input.md).

**Test.** `test_changed_input.py::test_a_job_may_fill_scratch_and_read_it_through_a_death` and `test_changed_input.py::test_the_refusal_of_scratch_that_is_not_named_gives_that_remedy`

**Cost.** None.
