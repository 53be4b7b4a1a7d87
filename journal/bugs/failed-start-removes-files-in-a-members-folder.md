# After a failed start, the next one removed files that had been put inside `etcd/e0`

Group: progress. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of [the removal of a failed start's etcd](a-kill-while-a-failed-start-is-cleared-leaves-etcd.md).

**How it showed.** A start with `--ledger etcd` was killed before it had written `job.json`. A file was then put inside `etcd/e0`. The same command deleted it without a word.

**Cause.** Only the names at the top of `etcd` and `ledger` were compared with those that a start makes, but all beneath them was removed.

**Fix.** Every path is compared, at any depth. A member's folder may hold only the database, the log and the scratch files that etcd makes as it starts. Otherwise the start is refused, and says that `etcd` or `secret` is in the way.

**Test.** `test_operator.py::test_nor_is_a_file_removed_that_was_added_inside_a_members_folder`

**Review.** A reviewer killed 24 starts, from 0 to 0.26 s after `etcd/e0` had appeared and before `job.json` had. The same command ran after each, so nothing that etcd had left was taken for a user's file.

**Cost.** The names are those of etcd 3.4. If another version makes others, what its failed start has left must be removed by hand.
