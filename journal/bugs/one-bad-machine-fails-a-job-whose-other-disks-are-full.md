# One bad machine fails the job while the disks of the others are full

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of the recorded requests against the promises (50 and 51).

**How it showed.** One exception on one of three machines failed the job, if the other two had no room for those few seconds.

**Cause.** A failure is the job's own if it has happened on every machine. Machines with a failing store were left out of that count.

**Fix.** They count. A real flaw still ends the job, since they get the blocks once the machine that keeps failing is on probation.

**Test.** `DiskTrouble.FullDisksDoNotMakeOneBadMachineAFlawOfTheJob`.

**Cost.** While other disks are full, a real flaw is reported a few recoveries later.
