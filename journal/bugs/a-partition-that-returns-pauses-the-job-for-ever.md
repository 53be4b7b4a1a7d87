# A partition that returned before the next commit paused the job for ever

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, on five separate machines (promises 39 and 53).

**How it showed.** Two machines had every replica, and the other three could not dial them. The two took the role, as they should. The partition healed and came back twice, with no commit between.
The third time the job stayed paused on the larger side, until the trial gave up after two minutes. Nothing was lost.

**Cause.** A node took the role to end a pause only once for each coordinator and commit, so that it would not search for a lost shard for ever. A try counted even if it had succeeded, or had lost to another node's.

**Fix.** It tries again once the pause has lasted 30 s, and twice as long each further time, up to 32 minutes (`LeaderElection::take_over_for_replicas`). A longer failure timeout lengthens these.
The same trial then ended with the right answer, in each of three runs that needed the second try.
Giving a new try only once the coordinator had been admitted again was built first. It failed on real nodes if the partition healed before anybody was evicted.

**Test.** `Progress.TheSideWithTheReplicasEndsThePauseAgainWhenAPartitionReturns`.

**Cost.** If neither side has every replica, and the record lists a damaged one, the role now changes sides at those growing intervals, where it used to come to rest.

**Review.** On five separate machines, a partition came three times, once both ways and once one way. Both jobs gave the right answer; in the second, the last pause lasted a minute.
On seven, with no side that had every replica, the role was claimed once in 70 s, and the job ended well after the partition.
