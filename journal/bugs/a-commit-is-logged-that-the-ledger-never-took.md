# A commit is logged that the ledger never took

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check, which stopped etcd under a running job.

**How it showed.** While the ledger was down, the log and the report showed commits that were never made. `blockwork status` and the progress lines were right.

**Cause.** The coordinator logged a commit when it proposed one. So it did with epochs, moves, quarantines, schedules, repairs and dropped checkpoints, and so did a node that tried to take over.

**Fix.** Those lines go with the proposal, and `LedgerView` logs them once the compare-and-swap has won, or a read returns that very record. A change that took effect without an answer, and was
followed by another before its node could read it, is now missing from the log.
The first version logged a record twice if a try got no answer and the same bytes were tried again. The new checker found that in 2 of 1,500 seeds.

**Test.** The simulator's checker `notes.cpp`, which catches the planted bug `log-a-proposal`.
