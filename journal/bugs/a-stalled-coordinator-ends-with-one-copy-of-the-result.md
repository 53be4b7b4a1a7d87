# A coordinator that wakes from a stall may end the job with one copy of its result

Group: commits. Kind: lesser fault. Rank: 4. State: fixed.

**Found by.** The simulator's seed 45950104484.

**How it showed.** One of two disks was full, and both machines stalled for 36 s during the last try for a second holder. The disk was freed meanwhile, but the job ended with one copy as soon as it woke.

**Cause.** The time of that try leaves stalls out, so it ran out on news that was 36 s old.

**Fix.** A coordinator that has written no status for over 2 s begins that try anew.

**Test.** `DiskTrouble.ADiskThatIsFreedDuringAStallStillTakesTheResult`.

**Cost.** Up to 2 s after such a stall, and the log may say twice that the result has been made.
