# One bad machine failed the job while the disks of the others were full

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of the recorded requests against the promises (50 and 51).

**How it showed.** Exceptions on one of three machines failed the job, if the other two had no room for 6 s.

**Cause.** A failure is the job's own if it has happened on every machine. Machines with a failing store were left out of that count.

**Attempts.** At first they counted for ever. Seed 45949006983 showed that a flawed job then never ends, if a disk stays full and its machine cannot come as far as the flaw. With eight tries it ended too late in seed 5761505836.
With five, the simulator's story passed, but real processes still failed. There the bad machine used up four tries in 0.3 s. It came back from its probation 6 s later, before the others had probed their disks again, and so got the blocks and failed a fifth time.

**Fix.** During that probation the others had run some 250 rounds. So full machines now also count, without any limit, if every block has at some time been past the failing round. A job never gets past a flaw of its own, so a flawed one ends as before.

**Test.** `DiskTrouble.FullDisksDoNotMakeOneBadMachineAFlawOfTheJob`, `DiskTrouble.NorDoTheyIfBothFaultsLast` and `HealthMonitor.DisksThatStayFullDoNotKeepAFlawedJobFromEnding`.

**Cost.** While other disks are full, a real flaw is reported four recoveries later. An error that strikes everywhere in a round that had passed before, as when a file is deleted, fails the job only once the full machines can run that round too. [If the others cannot get past that round](a-machine-that-stays-bad-fails-a-job-whose-other-disks-stay-full.md), the job still fails.
