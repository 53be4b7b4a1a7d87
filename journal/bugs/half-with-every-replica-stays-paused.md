# The half that had every replica stayed paused

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Of two lasting halves, the coordinator's lacked the output. The other never took over.

**Cause.** Only the sizes of the sides counted.

**Fix.** A side that reaches a holder of every shard and of the output replaces a paused coordinator. A side that was paused takes the role from one that runs only if it has them all too.

**Test.** `Progress.TheHalfThatHasEveryReplicaEndsThePause`

**Cost.** None.
