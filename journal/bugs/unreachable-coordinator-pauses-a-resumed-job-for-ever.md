# A resumed job stayed paused under a coordinator that nobody could reach

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Three sound machines with every replica never took over.

**Cause.** They asked each other at the ports of the last run.

**Fix.** They add their present addresses to the record, as [outsiders](unreachable-first-machine-keeps-all-others-out.md).

**Test.** `Progress.TheyDoSoAfterAResumeAtOtherAddresses`

**Cost.** None.
