# After a failed start, the next one removed a `ledger` that was not its own

Group: progress. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that brought it](killed-before-job-json-is-written.md).

**How it showed.** A start failed, since its `--ledger` did not answer. A folder `ledger` with a file in it, and a `secret`, were then put into its `--dir`. The next start there deleted both without a word.

**Cause.** The mark of a start that is under way outlives one that fails, and was taken to prove that whatever has those names is ours.

**Fix.** Such a start has written no record. If `ledger` holds anything but scratch files, nothing is removed, and the start is refused as before. A `secret` with no such ledger beside it is still taken for the failed start's own.

**Test.** `test_operator.py::test_a_ledger_that_was_put_there_since_such_a_start_is_not_removed`

**Review.** A reviewer killed a start at its first and second sync, and the same command then ran. A `ledger` that held a file or a folder, or was a link to such a folder, was kept, and the start refused.
But [other things with the start's names were still removed](failed-start-still-removes-what-has-its-names.md), which is fixed.

**Cost.** None.
