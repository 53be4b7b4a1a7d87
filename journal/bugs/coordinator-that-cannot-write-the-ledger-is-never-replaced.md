# A coordinator that could not write the ledger was never replaced

Group: progress. Kind: hang. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The ledger went read-only on one machine. Nothing was committed again, and status said "running".

**Cause.** Only failed reads made a coordinator say that it could not decide.

**Fix.** After three swaps without effect it says so, in its replies and in its status, which then counts as stalled. `blockwork status` names the machine.

**Test.** `Progress.ACoordinatorThatCannotWriteTheLedgerIsReplacedAndNobodyIsEvicted`. The reviewer's reproducer matches the ledger's path, which a job that holds its folders open no longer uses. A copy that resolves each path first had its writes refused, and passed.

**Review.** A reviewer read the copy of the reproducer, which differs only in resolving the path. It fails at c3405da, and passes with the fix.

**Cost.** The status has one more field. A ledger that is full for all may cause a needless takeover when it recovers.
