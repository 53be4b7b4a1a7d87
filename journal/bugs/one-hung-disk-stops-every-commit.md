# One disk that hung stopped every commit

Group: progress. Kind: hang. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The machine's blocks moved after 30 s. It was then asked for replicas again, and no commit landed.

**Cause.** Its heartbeat said that it took replicas while its store was stalled.

**Fix.** A stalled store takes none.

**Test.** `Progress.OneBadDiskStopsNoCommit`

**Cost.** None.
