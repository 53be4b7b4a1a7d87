# A blocked worker was shown as a lack of room

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The simulator's seed 90000431113 at bad99fff.

**How it showed.** Two machines were left that could work. One had a full disk, and a worker of the other was deadlocked. The status said that the job was paused because no store took its result.
The real wait was for the 30 s after which a blocked worker is replaced.

**Cause.** Only machines that had reported on the current generation were counted as stores, and a machine with a blocked worker never does.

**Fix.** The coordinator does not conclude that all stores are full while a member with a working store has yet to report.

**Test.** `Story.AJobIsNotPausedForRoomWhileTheMemberWithRoomHasABlockedWorker`
