# A writer whose disk hung during `finish` was never replaced

Group: output. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer of the core, by freezing the file system of the writer's store. The fix for a slow `finish` had brought it.

**How it showed.** After 90 s the second holder was still waiting, and nobody had the answer.

**Cause.** The lease was renewed without any progress for all of the delivery, which includes the launcher's writes to its own log.

**Fix.** That holds only inside the program's `finish`. There, each renewal first asks the file systems of the store and of the outputs, and so ceases if one of them hangs.

**Test.** `test_publishing.py::test_a_writer_whose_disk_hangs_is_replaced`. `Publishing.ALauncherThatIsStuckAfterFinishLosesItsRole` was not run before the fix.

**Cost.** Two system calls for each of those folders with each renewal. A `finish` that hangs on any other disk is still waited for.
