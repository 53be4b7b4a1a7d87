# A Zarr array that one host filled and another read was refused as changed

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for writable arrays](an-array-that-is-open-for-writing-can-change-after-loading.md), which brought it.

**How it showed.** On two separate machines, one block wrote an array twice, and all read it after each time. The job ended with status 2, where it had given the right answer.

**Cause.** Only the writer's host knew that the job itself writes to the array.

**Fix.** The first merge of the last step tells all hosts which arrays any worker has written to. Under `--check`, which runs on one host and compares each block's value, it tells nothing.
They now [ask each other about single files](an-array-that-another-host-fills-is-not-watched.md) instead.

**Test.** `test_scratch_on_nodes.py::test_one_machine_may_fill_an_array_that_another_only_reads`; `test_changed_input.py::test_a_check_passes_a_job_in_which_one_block_fills_scratch`

**Cost.** That value depends on the worker, so a recovery in that very round may roll back where it would have replayed.
