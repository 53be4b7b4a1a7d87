# A `--from-start` that was ended at once let the next resume mix old and new

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** A file that callbacks read was changed. `resume --from-start` was given, and ended by SIGTERM within its first 1.5 s. A plain resume then went on from the old commit with the new file, and exited with 0.

**Cause.** On local machines and under `--jobs-dir`, the launcher dropped its notes first, and the commit only after it had watched the ledger for a failure timeout.

**Fix.** The notes stay until the ledger shows that the saved work is dropped, as they already did for other nodes.

**Test.** `test_from_start.py::test_a_from_start_that_is_killed_before_it_acts_does_not_hide_a_change`

**Cost.** None.

**Review.** The test fails without the fix. Starts from the start on a ledger that was moved or removed gave the new answer, with and without `--jobs-dir`. By reading, a launch that is killed between dropping the commit and dropping its notes can only be refused too much.
