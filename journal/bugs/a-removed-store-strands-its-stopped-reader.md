# On local machines, an output that was removed stranded a reader that had been stopped or killed

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The second job read the first one's Zarr store, and was stopped. The store was removed. The resume wrote the same bytes again, and refused the second job, also with `--unchanged`.

**Cause.** [An earlier output was hashed](a-script-that-tidies-its-outputs-cannot-be-resumed.md) only when its reader was done, or just before it was written again. By then this one was gone.

**Fix.** It is hashed before its reader starts. A job that is stopped notes that the output still has its stamp, and is then resumed unasked.
One that was killed or failed, or whose input had lost its stamp, [may have read other contents](a-commit-of-an-edited-output-passes-for-one-of-the-new.md), and needs `--unchanged`.

**Test.** `test_resumed_input.py::test_a_store_that_is_removed_while_its_reader_is_stopped_is_the_same_input`, and the one after it.

**Review.** A reviewer read the fix, and found no fault. No other trigger was tried.

**Cost.** The output is read before the job, and not after it. `noted-input` has a new format, and is synced once more.
