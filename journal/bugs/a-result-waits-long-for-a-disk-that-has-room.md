# A job whose result no store took may wait long before it tries one that has room

Group: progress. Kind: lesser fault. Rank: 4. State: fixed.

**Found by.** The simulator's seed 75949003253.

**How it showed.** The job was paused for a full disk. Two other machines had room, but it had not tried them after 25 s. The guide says that it does after 10 s.

**Cause.** The wait doubles with each such try. But every earlier eviction for a full disk counted as a try too, once that disk passed a probe.

**Fix.** Only the tries count, and each once.

**Test.** `FullStoresTest.ManyDisksThatRecoverLateDoNotPutOffTheFirstTry`.

**Cost.** A result that fits nowhere may be computed a few more times.
