# A network that dropped large packets was never noticed

Group: progress. Kind: hang. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With mismatched jumbo frames, a job was "running" in round 0 for good.

**Cause.** Two machines broke their connections in turn, each every 15.4 s, and an outage was forgotten after 15 s.

**Fix.** A request for blobs says whether the last one failed. Such a request keeps the outage open, however long the gap was.

**Test.** `OutageTracker.AGapEndsNoOutageIfTheOtherNodeHasStillHadNothing`. In the reviewer's reproducer the job had noticed the black hole four times after 110 s, and had not yet finished. This test was not run without the fix; the reviewer's reproducer fails without it, and passes with it.

**Cost.** `BlobsWanted` has one more field.
