# A sliding job on one machine may still say that it waits for room after it has committed again

Group: progress. Kind: failed check. Rank: 4. State: open.

**Found by.** The simulator's seeds 75945701279 and 65945701279.

**How it showed.** The only machine's disk was full for ten seconds, and the job paused. Room was made, and it committed a second later. After 19 more seconds the status still said that the machine had no room for its blocks.

**Cause.** It is not established. The trace shows no callback after 11.2 s, so a worker whose spill had failed is probably in a long one, and cannot report that there is room again.
The first seed passes at eb6553ec, but takes another course there from its first second on.

**Attempts.** None yet.

**To avoid it.** No way is known.

**Test.** `OpenSeed.APauseForRoomEndsWithTheNextCommit`, which is expected to fail.
