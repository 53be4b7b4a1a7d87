# One bad machine fails the job while the disks of the others are full

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of the recorded requests against the promises (50 and 51).

**How it showed.** One exception on one of three machines failed the job, if the other two had no room for those few seconds.

**Cause.** A failure is the job's own if it has happened on every machine. Machines with a failing store were left out of that count.

**Fix.** They count until that machine has failed five times, the last of them after a probation.
At first they counted for ever. Seed 45949006983 showed that a flawed job then never ends, if a disk stays full and its machine cannot come as far as the flaw. With eight tries it ended too late in seed 5761505836.

**Test.** `DiskTrouble.FullDisksDoNotMakeOneBadMachineAFlawOfTheJob` and `HealthMonitor.DisksThatStayFullDoNotKeepAFlawedJobFromEnding`.

**Cost.** While other disks are full, a real flaw is reported four recoveries later. [If both faults last](a-machine-that-stays-bad-fails-a-job-whose-other-disks-stay-full.md), the job still fails.
