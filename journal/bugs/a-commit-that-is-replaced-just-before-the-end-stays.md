# A commit that is replaced just before the job's end stays on the disk while the output is written

Group: progress. Kind: failed check. Rank: 4. State: open.

**Found by.** The simulator's seed 55008204148, also at eb6553ec. It has no fault.

**How it showed.** A job made its last commit about 20 ms before it ended. Over three seconds later, a machine still had a blob of the commit before.

**Cause.** Probably the node had not yet collected its garbage, and it does no more of that once the job has an outcome.

**Attempts.** None yet.

**To avoid it.** Nothing is needed. It costs only room.

**Test.** `OpenSeed.ACommitThatIsReplacedJustBeforeTheEndIsDeleted`, which is expected to fail.
