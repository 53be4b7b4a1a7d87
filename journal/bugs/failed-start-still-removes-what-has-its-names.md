# After a failed start, the next one still removes a `secret` or `etcd` that is not its own

Group: progress. Kind: lost data. Rank: 3. State: open.

**Found by.** A reviewer of [the fix that spares a ledger](failed-start-removes-a-later-ledger.md).

**How it showed.** A start was killed before it had written `job.json`. Other things were then put into its `--dir`, and the next start there deleted each without a word: a `secret`, a folder `etcd` with a file in it,
a plain file named `ledger`, and a folder `ledger` that held only names ending in `.tmp`.

**Cause.** The mark `job-is-starting` outlives a start that fails, and does not say what that start had made.

**Attempts.** The fix above spares all of these if they lie beside a folder `ledger` with anything else in it. Nothing has been tried for the rest.

**To avoid it.** Keep nothing of your own under those names in a job's directory.

**Test.** `test_operator.py::test_nor_is_any_other_file_of_the_users`, which is expected to fail.
