# A pause for the output never ended, though all but the coordinator reached it

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** 23 machines had everything, and the job stayed paused.

**Cause.** They asked only the holders of the first shards.

**Fix.** They ask the output's holders when that is what is missing.

**Test.** `Progress.AMachineThatReachesTheOutputsHoldersEndsThePause`

**Cost.** None.
