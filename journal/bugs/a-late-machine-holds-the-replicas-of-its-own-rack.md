# A machine that joined late held the replicas of its own rack

Group: commits. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Of twelve machines, m5 started late and got the replicas of m6. The loss of those two neighbors lost committed blocks.

**Cause.** The ring of replicas went by ids, which follow the names only for machines that join together. Nothing looked at hosts, so two nodes on one
host could hold both replicas.

**Fix.** The ring goes by names, for shards and for the output. A machine with another address is taken wherever one can be reached.

**Test.** `ReplicaPlanner.SendsACheckpointsShardAcrossTheRingToAMachineInGoodStanding`,
`OutputDriver.ChoosesTwoReplicasThatAreFarApartAndNotTheCoordinator`

**Cost.** A host with few nodes may get the replicas of one with many.
