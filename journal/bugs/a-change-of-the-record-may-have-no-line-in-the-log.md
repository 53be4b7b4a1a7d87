# A change of the record has no line in the log if its answer was lost and another followed at once

Group: base. Kind: lesser fault. Rank: 4. State: open.

**Found by.** Reading the code, and then a unit test.

**How it showed.** The ledger took a change without answering, and another node changed the record before the first had read it again. The first change was never logged.

**Cause.** A node logs a change only once it has seen that the ledger took it, and the ledger shows only its latest record.

**Attempts.** None was built. The node cannot learn whether its change or a rival's was taken, and a line for one that was not would break promise 188. A coordinator that dies just after a change leaves the same gap.

**To avoid it.** Nothing is needed. Status and the counters come from the record, and are right.

**Test.** `KnownIssue.AChangeWhoseAnswerWasLostIsLoggedThoughAnotherFollowed`, which is expected to fail.
