# A restored ledger was accepted once others had made more commits on it

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the mends for commits, by restoring the ledger from a backup and starting two new machines on it, which committed more often than the first two.

**How it showed.** A machine that had shown round 40 as committed joined them without a word, and showed "committed 6". The later commit was dropped, and its work was done again.

**Cause.** `can_follow` took a higher count of commits as proof that a record descends from the one that the machine saw. The record said nothing else of its past.

**Fix.** The record has a [lineage](../../src/protocol/lineage.hpp): which coordinator made each commit and each result. A record follows another only if they agree on who made the last of those that the other knew.
That also covers a job that finished without a commit. A running launcher makes the same check before it replaces its copy of the record.

**Test.** `test_operator.py::test_a_restored_ledger_is_refused_though_others_have_made_more_commits_on_it`, and `lineage_test.cpp`.

**Review.** A reviewer looked for a false "the ledger has gone back", and saw none. Six jobs on two to four machines with etcd, which committed in every round, met over 100 faults:
kills, pauses, cuts, lost answers of the ledger, emptied copies of the record, and `--from-start` on some machines. Machines that had been down during `restart` or `--from-start` joined again.
A restored ledger was refused, accepted with `--from-start`, and resumed after that. Thirteen trials of the check of the promises, with 139 faults, broke none.

**Cost.** The record's format has changed, and it grows by 16 bytes for each coordinator that saves something, up to 1,024 of them. For a machine that was away for longer than that, only the count is compared.
