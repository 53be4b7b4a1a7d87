# A nearly full disk kept every commit from landing

Group: progress. Kind: hang. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A machine without blocks passed its small probe every 2 s. Each time it got the request for a replica back, and the sound machine dropped its fetch.

**Cause.** Only machines with blocks were charged for a refusal, and each decision chose the target afresh.

**Fix.** Each refusal lowers the machine's standing, and a fetch stays with its target while that is in good standing.

**Test.** `Progress.ANearlyFullDiskDoesNotTakeAFetchFromASlowOne`

**Cost.** A disk that has been freed may wait some seconds longer for replicas.
