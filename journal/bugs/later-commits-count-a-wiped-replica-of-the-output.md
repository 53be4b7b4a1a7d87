# Later commits counted a wiped replica of the output

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A store was wiped under its node, which went on claiming the output's log. After the other holder died, the job was done and had no
table.

**Cause.** All that had been synced before a failed sync was taken to be safe, but a store also fails a sync when it has lost packs.

**Fix.** A log is claimed only after a sync for that generation and round, which fails if a pack is gone, cut short, or written to and damaged. After
a failed sync the whole log is read back. The store also reads 4 MB of what it keeps at each commit, in turn.

**Test.** `HeldLog.IsNotClaimedAfterItsStoreWasWiped`, `PackSet.FailsASyncOnceAPackHasBeenOverwrittenEvenIfItsTimeIsKept`. Planted again, the bug is
also caught by the random runs, in seed 5000001391.

**Review.** The six kinds of damage in the review of [the states' case](later-commits-count-a-replica-that-is-gone.md) also hit committed rows, and none was lost.

**Cost.** One more sync of the store in each round on the output's replicas, and 4 MB of reading for each commit. The whole log is not read for each
commit, so rot that leaves no trace on a file is found only in its turn.
