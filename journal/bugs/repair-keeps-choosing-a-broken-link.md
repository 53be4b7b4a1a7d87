# A repair chose the same broken link for ever

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of c3405da, in 1 of 36,000 seeds of an extended simulator.

**How it showed.** The holder of a shard's last replica was evicted and admitted 1,300 times.

**Cause.** The coordinator never forgets a broken link. Once all of a holder's had been broken, its replica always went to the same machine, which it still could not reach.

**Fix.** Such links are tried in turn, the one that broke longest ago first. The reviewer's seed could not be repeated, so only this cause was seen to go.

**Test.** `ReplicaPlanner.TriesEachLinkInTurnOnceAllOfASourcesHaveBeenBroken`

**Cost.** None.
