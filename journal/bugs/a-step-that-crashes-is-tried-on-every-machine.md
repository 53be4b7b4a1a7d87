# A step that crashed everywhere was tried on every machine in turn

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** On 64 machines the job failed after 55 to 69 recoveries.

**Cause.** Each crash began a recovery at once, and every last machine had to be in quarantine.

**Fix.** From the third machine that fails in one round, the recovery waits for more. The job fails once over seven eighths are in quarantine for it.

**Test.** `Progress.AStepThatFailsEverywhereCostsAFewRecoveriesHoweverManyMachinesThereAre`

**Review.** A reviewer let eight of nine machines throw once each, which [failed a sound job](exceptions-one-after-another-fail-a-sound-job.md).

**Cost.** Such a recovery comes a second or more later. A sound job fails if over seven eighths of its machines are bad in one round.
