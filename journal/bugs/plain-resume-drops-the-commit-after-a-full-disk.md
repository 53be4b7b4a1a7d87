# A plain resume dropped the commit, long after a `--from-start` on a full disk

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A machine could not write `job.json` as the new start began. Its next resume began at round 0, without a word.

**Cause.** That file was the only record that the machine had acted on the start.

**Fix.** [A new start is begun only after the checks](refused-from-start-drops-the-commits.md), and the shared directory records that. Once it has begun, no machine changes the ledger for it.

**Test.** `test_from_start.py::test_a_store_that_could_not_note_the_new_start_does_not_start_again`

**Cost.** None.
