# In a one-way partition, the role went back and forth for ever

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** The simulator, with seeds 50261493 and 50886348 (promises 39 and 53).

**How it showed.** The smaller side had every replica, and its messages reached the larger side. The larger side paused, the smaller took the role, and the larger took it back and paused again. The job ran for less than a second in each 16 s.

**Cause.** A side that has paused takes the role again only if it has every replica. But a node forgot the pause at the next reply of a coordinator that was not paused, and the other side's replies still came through.

**Fix.** Only a coordinator that hears a node can tell it that its side lacks nothing (`LeaderElection::on_coordinator_heard`). A reply now says whether the coordinator has had a heartbeat from that node.

**Test.** `Progress.TheSideWithTheReplicasKeepsTheRoleInAOneWayPartition`, with both seeds.

**Cost.** `HeartbeatReply` has one more field.

**Review.** On five separate machines, three could not dial the two that had every replica. Before the fix the role moved seven times, and the job stayed paused. After it the job ended with the right answer, as it did with the cut reversed, and with all packets lost one way.
Repeating the partition showed [an older hang](a-partition-that-returns-pauses-the-job-for-ever.md).
