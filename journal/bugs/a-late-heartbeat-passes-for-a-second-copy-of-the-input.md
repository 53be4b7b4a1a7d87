# A late heartbeat passed for the second copy of input that cannot be read again

Group: commits. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** The simulator's seed 81707927 (promise 29).

**How it showed.** A lone survivor had saved the input. The record then called it replicated, while only one disk had it.

**Cause.** Another machine had held the same shard for a checkpoint that was dropped, and had deleted it. Its heartbeat from before that came late, over a congested link, and was counted.

**Fix.** The second copy counts only if its holder reports it with the newest record that any machine has reported.

**Test.** `ReplicaMap.ALateHeartbeatDoesNotMakeALoneSurvivorsInputReplicated`.

**Cost.** None is known.
