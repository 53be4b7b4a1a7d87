# A sliding job kept whole windows that it had dropped, and ran more at a time than fitted

Group: base. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** Asking why a node took 108 MB in [the test of an earlier fix](a-sliding-job-ignores-its-memory-limit.md), where its limits added up to 15 MB. It broke promise 99.

**How it showed.** Under `--memory 300M`, a job whose blocks keep 6 MB for the join, and whose seam is one number, took 441 MB. One whose windows have one block of 66 MB, which it had declared, took 753 MB on four workers.

**Cause.** A task's results reach the node as slices of one message. The node dropped a window's large result, but kept its seam or its scanned value until the commit, and that kept the whole message. No limit counted it.
And the budget took the number of busy workers from the blocks of one window, although each worker may have a window of its own.

**Fix.** The node copies a result unless it is nearly the whole message. A machine gives windows and joins to only as many workers as have room for the declared memory of a block. No job is refused that was admitted before.
The two jobs took 134 and 272 MB.

**Test.** `test_sliding_memory.py::test_a_small_seam_does_not_keep_the_rest_of_its_window_until_the_commit`, `test_no_more_windows_are_computed_at_a_time_than_their_declared_memory_allows`

**Cost.** One more copy of a task's smaller results. A job that declares large blocks leaves workers idle if `--memory` is short.
