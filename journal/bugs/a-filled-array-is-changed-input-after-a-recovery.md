# An array that the job fills is taken for changed input after a recovery

Group: input. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of [the fix for writable arrays](an-array-that-is-open-for-writing-can-change-after-loading.md). It is older than that fix.

**How it showed.** A callback of a re-readable job handed a Zarr array to a function that wrote to it. A worker was killed before the first commit, and the job ended in "an input file has changed". Without the kill it finished.

**Cause.** An array that is handed on counts as input, and the engine compares that whenever a worker has loaded its blocks.

**Attempts.** None was built. Left to try: leave an array that `load` cannot reach to the workers' own comparison, as is done for [a store that xarray has opened](an-output-store-that-a-callback-names-is-taken-for-input.md).

**To avoid it.** Name its variable in `job.leave_out_of_fingerprint`, as the message says.

**Test.** `test_changed_input.py::test_even_if_a_block_is_loaded_again_afterwards`, which is expected to fail.

**Cost.** None.
