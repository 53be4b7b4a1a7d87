# In a partition of more than 16 machines, the smaller side can keep the role

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [an earlier fix](the-role-goes-back-and-forth-in-a-partition.md), in the simulator. It has not been tried on real nodes.

**How it showed.** 13 machines, with the coordinator and 10 of the sample, were cut off from 14. The 13 finished the job, as they did before that fix. That breaks promise 39. No checker of the answer failed.
That fix brought a second case: the coordinator dies at the cut, and its successor is on the smaller side. Then 8 finished against 11, 12 against 14, 11 against 18 and 14 against 25. That case is mended: the sample may be used against the first new coordinator in a row.

**Cause.** `LeaderElection::is_side_larger` counts only if the sample and the outsiders are more than twice the coordinator's side, as if all of that side were among them.
A count also comes late, and by then the smaller side may hold the only replicas.

**Attempts.** With that condition corrected, the 14 took the role, paused, and lost it again. Using the sample against any coordinator of a minority mended the second case, but brought back the hang of seed 35405.
The corrected condition was tried again, with nodes that remember the size of their side and so do not use the sample against a larger one. The test still failed, and with sides of 11 and 12 the role moved 8 times before the 11 finished, where it had not moved at all.

**Fix.** A challenger [asks every member](../counting-sides.md), at the address that the record already has. So the count is exact, and no longer waits for outsiders to enter themselves.

**Test.** `Progress.TheLargerSideGoesOnThoughItHasLessOfTheSample`. `TheLargerSideGoesOnThoughTheCoordinatorDiesAtTheCut` guards the second case.

**Cost.** The job goes on with fewer machines than it could.
