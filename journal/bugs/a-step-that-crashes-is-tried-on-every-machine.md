# A step that crashed everywhere was tried on every machine in turn

Group: progress. Kind: hang. Rank: 2. State: fixed.

**How it showed.** On 64 machines the job failed after 55 to 69 recoveries.

**Cause.** Each crash began a recovery at once, and every machine had to be in quarantine at the same time.

**Fix.** From the third machine that fails in one round, the recovery waits for more. The job fails once over seven eighths have.

**Test.** `Progress.AStepThatFailsEverywhereCostsAFewRecoveriesHoweverManyMachinesThereAre`

**Cost.** Such a recovery comes a second or more later. A sound job fails if over seven eighths of its machines are bad in one round.
