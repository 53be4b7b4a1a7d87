# After congestion, a result got one replica though a second disk worked

Group: commits. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Two of 360,000 seeds of the simulator ended with one holder. A third, 5400053912, was a fault of the checker, which counted the
disk of a machine that had lost power.

**Cause.** The last try for a second holder took 2 s however long a round trip was, so the news that a disk had room again came too late.

**Fix.** The try is lengthened for congestion, like every other wait.

**Test.** `ResultCollector.TriesLongerForASecondHolderOnACongestedLink`

**Cost.** On a congested link, a job with one working disk ends later.
