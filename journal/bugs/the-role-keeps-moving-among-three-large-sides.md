# Among three large sides of a partition, the role keeps moving

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [an earlier fix](the-role-goes-back-and-forth-in-a-partition.md), in the simulator. It is older than that fix, and has not been tried on real nodes.

**How it showed.** 48 machines were cut into sides of 18, 20 and 10, with 5, 4 and 7 of the sample. With two seeds, the role moved 37 and 84 times, and the 10 finished the job. Sides of 17, 14 and 9 moved it 9 and 14 times.
That breaks promise 39. Every run ended, and no checker of the answer failed.
Smaller sides show it too, if none has half. Sides of 13, 10 and 14 moved it 29 times. Sides of 10, 9 and 9, none of which had every replica, moved it 51 times in a pause of three minutes.
Those two moved it 2 and 3 times before [the exception for the first successor](the-smaller-side-keeps-the-role-in-a-large-job.md). It stays, since without it the smaller side finished in three other partitions of the same 39, one of them into two sides.

**Cause.** The record holds at most 16 outsiders, so the sample is still used against a coordinator that hears 16 machines or more, but not half. A small side wins by the sample, and then loses by a count.
A side that has held the role for 10 s also takes the next coordinator for the first in a row, and may use the sample against it.

**Attempts.** Two were built, run on more than 30 random partitions of 18 to 48 machines in the simulator, and taken out, since neither brought the role to rest.
In one, each node remembers the size of its own side, and uses the sample only against a coordinator that hears fewer. The worst four partitions then moved the role 52, 8, 25 and 2 times, for 133, 51, 35 and 29, and the test still failed.
In the other, the sample may be used only against the first new coordinator since a majority last ran the job. Sides of 9, 15 and 16 still moved it 25 times, and sides of 11, 10 and 20 moved it 15 times, for 9.
That suggests that the sample is not the only cause. A record that says how its coordinator won was not built, since it would do no more than that second attempt.

**Fix.** A challenger [counts its whole side](../counting-sides.md), and the sample no longer decides anything. The record keeps the winner's count until that has had time to hear its side.

**Test.** `Progress.TheRoleComesToRestAmongThreeLargeSides` and `Progress.TheLargestOfAnySidesGoesOn`.

**Cost.** Time, and the work of the larger sides.
