# A machine that stays bad fails the job if all others need room to compute, and have none

Group: progress. Kind: broken promise. Rank: 4. State: open.

**Found by.** It is what was left by the fix for [the other cases of the same](one-bad-machine-fails-a-job-whose-other-disks-are-full.md).

**How it showed.** The only machine with room fails five times, in a round that the job has never been past. The others cannot pass it either, since they would have to spill blocks or commit windows. The job then fails with that error, against promise 51. Its commit is kept.

**Cause.** The round has failed on the only machine that can run it. Until another has room, nothing tells that from a flaw of the job.

**Attempts.** We let the full machines count for ever, and then for eight tries. Both kept a job with a real flaw from ending in time, in the simulator's seeds 45949006983 and 5761505836.

**To avoid it.** Free some room, or stop the bad machine, and resume.

**Test.** `DiskTrouble.NorIfTheOthersNeedRoomToCompute`, which is expected to fail.
