# With only the nodes' ports open, a job got nowhere for very long

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of c3405da, by a firewall that dropped all packets between workers.

**How it showed.** A job on eight machines was in round 0 after 440 s and about 50 evictions.

**Cause.** A broken link took 10 s to find, and a first quarantine lasts 5 s. So machines got blocks back before those that could work together had been found.

**Fix.** A machine that was cut off gets no blocks back until the job has finished a new round.

**Test.** `Progress.AJobEndsOnOneMachineIfOnlyTheNodesReachEachOther`: 7 recoveries at most, against up to 21 without the fix.

**Cost.** In a long round such a machine stays idle for longer. Once the job advances, a move still tries the others again, after quarantines that double.
