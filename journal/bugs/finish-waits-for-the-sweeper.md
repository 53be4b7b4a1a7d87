# A `finish` that waited for all children never returned

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that brought it](program-of-a-callback-outlives-a-killed-launcher.md).

**How it showed.** On local machines, a `finish` that called `wait` until no child was left hung for ever.

**Cause.** The sweeper is a child of the launcher, and lived until `finish` had returned.

**Fix.** Once the nodes have been killed, the sweeper ends when nothing with its tag is left. The launcher no longer signals one that the program has reaped.

**Test.** `test_child_processes.py::test_finish_can_wait_for_all_children`

**Review.** A reviewer read the change, and ran its test on two busy cores. Nothing else was tried.

**Cost.** Such a `finish` waits a second or so. Under `blockwork node` it still waits for the node, which is a child too.
