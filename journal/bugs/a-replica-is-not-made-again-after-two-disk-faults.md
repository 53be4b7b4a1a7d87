# A lost replica is not made again for over a minute after two disk faults

Group: commits. Kind: broken promise. Rank: 3. State: open.

**Found by.** The simulator, with seed 70777941, one of a million. It has not been tried on real nodes.

**How it showed.** Of three machines, one's disk could not be read for a while, and another was lost with its disk. 68 s later one shard still had only one live replica, and the checkpoint of round 9 had not been committed. That breaks promise 28. No checker of the answer had failed.

**Cause.** Not traced. The new coordinator's own store had been marked as failing, and it had repaired only another shard, after 50 s. The seed fails in the same way at 44ba5e86.

**Attempts.** None: it was found after the last fixes.

**To avoid it.** Use more than three machines, or replace one whose disk has failed.

**Test.** `Story.AReplicaIsMadeAgainAfterTwoDiskFaults`, which is expected to fail.

**Cost.** None.
