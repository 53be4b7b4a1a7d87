# One bad machine fails the job while the disks of the others are full

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** An independent check of the recorded requests against the promises (50 and 51).

**How it showed.** One exception on one of three machines failed the job, if the other two had no room for those few seconds.

**Cause.** A failure is the job's own if it has happened on every machine. Machines with a failing store were left out of that count.

**Attempts.** They count until that machine has failed five times, the last of them after a probation.
At first they counted for ever. Seed 45949006983 showed that a flawed job then never ends, if a disk stays full and its machine cannot come as far as the flaw. With eight tries it ended too late in seed 5761505836.
With five, the simulator's story passes, but an independent check ran the first case again on real processes, and it failed 3 times of 3. The disks were full for 6 s. The job went on without a commit, and then failed with that error. The cause was not traced.

**Test.** `DiskTrouble.FullDisksDoNotMakeOneBadMachineAFlawOfTheJob` and `HealthMonitor.DisksThatStayFullDoNotKeepAFlawedJobFromEnding` pass. `DiskTrouble.NorDoTheyIfBothFaultsLast` is expected to fail, but has longer faults than that case.

**Cost.** While other disks are full, a real flaw is reported four recoveries later. [If both faults last](a-machine-that-stays-bad-fails-a-job-whose-other-disks-stay-full.md), the job still fails.
