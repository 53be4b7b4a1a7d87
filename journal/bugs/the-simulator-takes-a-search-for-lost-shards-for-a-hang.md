# The simulator takes a search for lost shards for a hang

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** The simulator, with seed 30550901, one of a million.

**How it showed.** The checker of liveness failed a job that had lost both replicas of two shards, in a partition of two machines against two. The job was rightly paused, and named the blocks.

**Cause.** The checker was wrong. Each side had a machine that the record lists as a holder, with an empty disk. So each node took the role once from each coordinator of the other side, to look for the replicas: eight times in 80 s, and then no more.
Each takeover broke the pause for under a second, and the simulated operator acts only on an unbroken one. The checker counted that time against the job, which could not have advanced.

**Fix.** Its clocks start again at such a takeover, but only in a partition, if all machines are up and none has the shard, and only once for each pair of nodes. A role that goes back and forth still fails it.

**Test.** `Progress.TheSearchForALostShardComesToAnEnd`, which also bounds the takeovers.

**Cost.** None. The product was unchanged. [A later fix](a-holder-with-an-empty-disk-draws-the-role-to-its-side.md) spares a job the search on empty disks.
