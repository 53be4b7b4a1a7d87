# A machine left a `--from-start` that it had been given too

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that brought it](a-stalled-machine-joins-a-from-start-with-its-caches.md).

**How it showed.** One of two machines had missed a resume. Both were given `--from-start` at once, while the ledger refused writes of the record, and that one was paused briefly. It said that it ignored the option, and then exited with 1 because the other had obeyed it.

**Cause.** A launcher notes a `--from-start` beside the ledger before it changes the record. The machine that had been away took the note for a start that was over, and began its node on the old record.

**Fix.** A launcher that finds a note of the record's present version changes the record itself, as it already did if both had proposed that note at once.

**Limits.** By the code, a machine that has missed an earlier `--from-start` too still ignores the option, and can then leave in the same way. Its message names the command with which to join.

**Test.** `test_s3_ledger.py::test_a_machine_that_was_away_carries_out_a_from_start_that_another_has_only_noted`

**Cost.** None.

**Review.** A reviewer tried five orderings. In each, both machines stayed and committed.
