# A commit that is replaced just before the job's end stays on the disk while the output is written

Group: progress. Kind: failed check. Rank: 4. State: fixed.

**Found by.** The simulator's seed 55008204148, also at eb6553ec. It has no fault.

**How it showed.** A job made its last commit a few milliseconds before it ended. Over three seconds later, a machine still had a blob of the commit before.

**Cause.** A node collects garbage at its next tick, and has no ticks once the job has an outcome.

**Fix.** As it learns of the outcome, it deletes what that tick would have deleted.

**Test.** `DiskTrouble.ACommitThatIsReplacedJustBeforeTheEndIsDeleted`.

**Cost.** None is known.
