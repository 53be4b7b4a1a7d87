# A restored ledger is accepted once others have made more commits on it

Group: commits. Kind: lost data. Rank: 2. State: open.

**Found by.** A tester of the mends for commits, by restoring the ledger from a backup and starting two new machines on it, which committed more often than the first two.

**How it showed.** A machine that had shown round 40 as committed joined them without a word, and showed "committed 6". The later commit is dropped, and its work is done again.

**Cause.** `can_follow` takes a higher count of commits as proof that a record descends from the one that the machine saw. The record says nothing else of its past.

**Attempts.** None was built. The launcher could refuse a commit of an earlier round. But `blockwork restart` and `--from-start` lower the round too, within one run, so that would refuse a machine that was down during one of them.
The fix left to try is in the record: keep the coordinator and the count of commits of each recent epoch, and ask that the machine's copy be among them.

**To avoid it.** Never restore a ledger from a backup. If one was restored, first start the machines that ran last.

**Test.** `test_operator.py::test_a_restored_ledger_is_refused_though_others_have_made_more_commits_on_it`

**Cost.** None.
