# A job may still say that it waits for room after it has gone on

Group: progress. Kind: failed check. Rank: 4. State: fixed.

**Found by.** The simulator's seeds 75945701279, 65945701279 and 259304575.

**How it showed.** The only machine's disk was full for ten seconds, and the job paused. Room was made, and it committed a second later. After 19 more seconds the status still said that the machine had no room for its blocks.

**Cause.** A worker that could spill again went straight on to its next callback, and reported only after that. This one took 25 s.

**Fix.** After an error that it has reported, a worker's blocks wait for one more tick, in which it reports the end of it.

**Test.** `DiskTrouble.APauseForRoomEndsBeforeTheNextCallback`.

**Cost.** 25 ms at the end of such a pause.
