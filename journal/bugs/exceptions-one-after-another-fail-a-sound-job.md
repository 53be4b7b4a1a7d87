# Exceptions on one machine after another failed a sound job

Group: progress. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes for progress, with a callback that throws once on each of eight machines, 6 s apart, in one long round.

**How it showed.** The job on nine machines failed, though no block had failed twice and two of the eight were out of quarantine. At c3405da it gave the right answer.

**Cause.** The [rule of seven eighths](a-step-that-crashes-is-tried-on-every-machine.md) counted a machine for as long as its failure was remembered, which is ten minutes after its release.

**Fix.** It counts only machines that are in quarantine.

**Test.** `Quarantine.MachinesThatFailedOneAfterAnotherAndWereReleasedDoNotFailTheJob`

**Review.** A reviewer let every block throw, and then crash, on twelve machines. The job still failed within seconds.

**Cost.** A step that fails everywhere, but at times that are more than a quarantine apart, may take more recoveries to fail the job. One that threw after 5 to 45 s on each of 32 machines took five.
