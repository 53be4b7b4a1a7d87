# A restored ledger that has the last commit is refused if it lacks a later recovery

Group: commits. Kind: broken promise. Rank: 3. State: open.

**Found by.** An independent check of the operator's tools, as exception E32.

**How it showed.** The ledger was backed up, the job recovered from a death, and it stopped before its next commit. The backup was refused as a ledger that has gone back, as promise 66 says. But promise 188 says that one with all commits is accepted. Nothing is deleted.

**Cause.** A machine refuses any record whose version is lower than one that it has seen.

**Attempts.** None was built. Leaving the version out of that comparison is not sound. Versions and epochs name the objects of the lasting copy and the attempts at an output, and fence stalled writers, so they must never be used twice. A resume would have to raise them beyond all that any machine has seen, and a machine that is absent cannot be asked.

**To avoid it.** Back up the stores along with the ledger, and restore them together.

**Test.** `Resuming.ARestoredLedgerThatLacksOnlyARecoveryIsAccepted`, which is expected to fail.
