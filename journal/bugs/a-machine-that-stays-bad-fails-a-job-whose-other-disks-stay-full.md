# A machine that stays bad fails the job if the disks of all others stay full

Group: progress. Kind: broken promise. Rank: 4. State: open.

**Found by.** It is what was left by the fix for [a brief case of the same](one-bad-machine-fails-a-job-whose-other-disks-are-full.md).

**How it showed.** The only machine with room fails five times, for which 15 s were enough. The job then fails with that error, against promise 51. Its commit is kept.

**Cause.** Blocks go to a bad machine sooner than to one with a full disk, so the error seems to happen wherever they run.

**Attempts.** We let the full machines count for ever, and then for eight tries. Both kept a job with a real flaw from ending in time, in the simulator's seeds 45949006983 and 5761505836.

**To avoid it.** Free some room, or stop the bad machine, and resume.

**Test.** `DiskTrouble.NorDoTheyIfBothFaultsLast`, which is expected to fail.
