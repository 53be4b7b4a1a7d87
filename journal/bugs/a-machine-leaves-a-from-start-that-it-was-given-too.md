# A machine leaves a `--from-start` that it was given too

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that brought it](a-stalled-machine-joins-a-from-start-with-its-caches.md).

**How it showed.** One of two machines had missed a resume. Both were given `--from-start` at once, while the ledger refused writes of the record, and that one was paused briefly. It said that it ignored the option, and then exited with 1 because the other had obeyed it.

**Cause.** A launcher notes a `--from-start` beside the ledger before it changes the record. The machine that had been away took the note for a start that was over, and began its node on the old record.

**Attempts.** We had a launcher that finds a note of the record's present version change the record itself. That mended this case, and in five orderings a reviewer saw both machines stay.
But `test_resuming_on_nodes.py::test_a_change_that_one_machine_had_read_is_right_or_refused_on_each` then failed: the late machine started over, with the right answer, where that test demands a refusal. One of five such runs took over 100 s, and we did not find out why. So the fix was undone.

**Fix.** [Saved work now belongs to one launch](../launches.md): `--from-start` is one change of the record, with no note beside it that could be mistaken for that change.

**Test.** `test_s3_ledger.py::test_a_machine_that_was_away_carries_out_a_from_start_that_another_has_only_tried`.

**Cost.** None.
