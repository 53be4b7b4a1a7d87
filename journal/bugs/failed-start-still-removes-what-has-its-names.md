# After a failed start, the next one still removes a `secret` or `etcd` that is not its own

Group: progress. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that spares a ledger](failed-start-removes-a-later-ledger.md).

**How it showed.** A start was killed before it had written `job.json`. Other things were then put into its `--dir`, and the next start there deleted each without a word: a `secret`, a folder `etcd` with a file in it,
a plain file named `ledger`, and a folder `ledger` that held only names ending in `.tmp`.

**Cause.** The mark `job-is-starting` outlives a start that fails, and does not say what that start had made.

**Fix.** The mark holds the secret that the start is going to write, and a start's `etcd` has a mark of its own. Nothing is removed unless `secret` is that one, `ledger` is a folder with only the scratch files of the trial of links,
and `etcd` has its mark and only the names that the members use. Otherwise the start is refused, and names what is in the way. The folders of the members themselves, `e0` to `e2`, were [not searched at first](failed-start-removes-files-in-a-members-folder.md).

**Test.** `test_operator.py::test_nor_is_any_other_file_of_the_users`, `test_nor_is_a_secret_that_has_replaced_that_of_such_a_start` and `test_the_etcd_of_such_a_start_is_removed_unless_a_file_was_added`

**Review.** A reviewer killed a start, or failed one of its calls, at 25 places before `job.json`, and killed one with its own etcd among its renames. The same command then ran.
But [a second kill, during the removal, leaves `etcd` in the way](a-kill-while-a-failed-start-is-cleared-leaves-etcd.md).

**Cost.** No more syncs. So a loss of power during a start may empty the mark, and what that start had made must then be removed by hand. So must the `secret` or `etcd` of an earlier build's failed start.
