# A job that slides on one machine with a slow disk does not end in time, in the simulator

Group: progress. Kind: failed check. Rank: 4. State: open.

**Found by.** The simulator's seeds 75021407892 and 85021407892, which share a scenario. The first fails at 414b292c too.

**How it showed.** The only machine had a slow disk. It made all 225 pieces of its result within 10 s, and 256 s later had not reported its log as synced.

**Cause.** It was not traced. The disk may only have been working through its queue, in which case the checker is wrong.

**Why it is not fixed.** It was found in the last run of seeds.

**To avoid it.** It has not been seen on real processes.

**Test.** `DiskTrouble.AJobThatSlidesEndsOnOneSlowDisk`, which is expected to fail.
