# Once small disks have filled, all blocks gather on one machine, and no commit fits

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** An independent check of the operator's tools (promises 31 and 53).

**How it showed.** Eight nodes had 12 MB of state each, and disks of 64 MiB, where the guide asked for four times the state. After three or four commits none followed. The job recovered about twice a second, always to the same round. Its commit was kept.

**Cause.** By the code, a store may briefly hold a third commit, which is being uploaded or has yet to be collected. The first disk to fill cost its machine its blocks, and those filled the next.
After that, each recovery gave all blocks to the one machine whose disk had failed least, and that had no room for them either.

**Why it is not fixed.** The guide now asks for six times the state. To spread the blocks again, the coordinator would have to tell a disk that is full from one that is too small for its share, and heartbeats do not say how much room there is.

**To avoid it.** Give the stores more room. With 200 MiB the same job kept committing.

**Test.** `KnownIssue.BlocksAreSpreadOverDisksThatHaveRoomAgain`, which is expected to fail. It shows only the choice of machines, and has no real disk.
