# Later commits counted a replica that had been wiped

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A running machine's packs were deleted or overwritten. Five more commits named it as a holder, and then one death lost committed
blocks.

**Cause.** A replica whose shard came again unchanged was never verified or synced again. The simulator excused any replica that was destroyed since
its node had started.

**Fix.** A heartbeat says which replicas are unconfirmed in this generation, and those do not count. A request, or saving the same shard, verifies and
syncs one again. After a failed sync all are verified. One seed of the simulator in twenty now wipes a store under a live node.
The checker excuses only damage from the commit's own generation.

**Test.** `HeldReplica.CountsTowardALaterCommitOnlyOnceItHasBeenVerifiedAgain`. Planted again, the bug is also caught by the random runs, in seed 3108.

**Review.** A reviewer cut short, zeroed (also with the old time of modification), replaced and deleted a live node's pack, and renamed its store. Five commits later the other machine was destroyed, and the answer and the table were right all six times.

**Cost.** Both holders read an unchanged shard at each commit, which also waits for one more message. Heartbeats have a new field.
