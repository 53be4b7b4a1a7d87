# A holder with an empty disk drew the role to its side, again and again

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** The simulator, with seed 50575568.

**How it showed.** Neither side of a partition had every replica, so the job should have rested in a pause. But the role changed sides every 11 s, and each takeover broke the pause.

**Cause.** The record still listed a machine of the smaller side as a holder, though its disk had been emptied. So each node there took the role for that replica, once from each coordinator, and each time the larger side took it back.
That ends only when every pair of nodes has had its turn, as in [an earlier seed](the-simulator-takes-a-search-for-lost-shards-for-a-hang.md).

**Fix.** A node that misses the coordinator says in its answer to a probe which of its shards' manifests it has lost, and it does not count as their holder (`LeaderElection::is_holder_on_side`).
A replica with other damage still counts, since two damaged ones may complete each other, and so does a holder of the output. For those, a side still searches.

**Test.** `Progress.AHolderWithAnEmptyDiskDoesNotDrawTheRoleToItsSide`.

**Cost.** `TcpProbe` has one more field, which is nearly always empty.

**Review.** On seven separate machines, the role was claimed by votes 14 times in 70 s before the fix, and at most once after it. A side that had another holder beside the emptied one still took the role, and finished.
