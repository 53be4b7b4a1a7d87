# A step that threw everywhere was computed again for each machine

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** On 256 machines it was still being tried after 62 rollbacks.

**Cause.** Every exception after the first was put down to the replay.

**Fix.** None is excused in a round in which one has been counted. The rest is [as for crashes](a-step-that-crashes-is-tried-on-every-machine.md).

**Test.** `Progress.AStepThatFailsEverywhereCostsAFewRecoveriesHoweverManyMachinesThereAre`

**Cost.** None.
