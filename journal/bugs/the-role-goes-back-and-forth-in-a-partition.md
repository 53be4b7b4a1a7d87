# In a partition of more than 16 machines, the smaller side could take the role, again and again

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** The simulator, with seed 35405, once other fixes had shifted its timing.

**How it showed.** Two partitions left 27 machines in four sides, none with every replica. The job should have paused, but three sides took the coordinator's role from each other every few seconds, for ever.
In a plain partition of 14 against 13, the 13 took the role and finished if they had more of the sample. That breaks promise 39.

**Cause.** A side could win in two ways: with more of the sample of 16 members, or with more machines, counting its outsiders. Each could overturn the other.

**Fix.** The sample is an estimate, and gives way to a count (`LeaderElection::is_side_larger`). It is not used against a coordinator that hears half of the machines.
Nor is it used against one that the node has never heard, and that the outsiders could outnumber, unless it is the first new one in a row. The role [could still move about](the-role-keeps-moving-among-three-large-sides.md) among three or more sides if none has half.

**Test.** `Progress.TheSmallerSideDoesNotTakeTheRoleWithMoreOfTheSample`, and that seed in `Simulation.Seeds`.

**Review.** A reviewer ran ten partitions of 20 to 50 machines in the simulator, into two sides and three, with and without the coordinator's death at the cut, before the fix and after it. 3,000 new seeds passed. No real nodes were cut off.
Where the coordinator lived, the same side finished as before. Where it died and its successor was on the smaller side, the fix let [that side finish](the-smaller-side-keeps-the-role-in-a-large-job.md) in four of six partitions into two. The exception for the first in a row mends that.

**Cost.** If a small side takes the role during a partition, the larger may first have to enter its outsiders, which takes about 9 s.
