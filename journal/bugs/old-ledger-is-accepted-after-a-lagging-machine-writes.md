# A restored ledger was accepted once a lagging machine had written to it

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer of the core, by restoring the ledger from a backup and starting first a machine that had died before the backup.

**How it showed.** The committed round fell from 1200 to 800, the newer commit was deleted, and the right ledger was then refused.

**Cause.** Only versions were compared, and the lagging machine's takeovers raised the old ledger's version to that of the others' copies.

**Fix.** `can_follow` in `record.cpp` compares the count of commits, the commit and the outcome too. A resume, a machine that joins through a peer
and a running node all ask it, and `status` does not overwrite its copy with a record that fails it.

**Test.** `test_operator.py::test_a_restored_ledger_is_refused_though_a_lagging_machine_has_raised_its_version`,
`Promise.AJobRefusesALedgerThatHasGoneBackUnderAHigherVersion`. The second was not run without the fix. The peer's path and `status` have no test of their own.

**Review.** A reviewer got a restored ledger accepted in two more ways: [after a loss of power](restored-ledger-is-accepted-after-a-loss-of-power.md), and [once others had made more commits on it](restored-ledger-overtakes-the-right-one.md).

**Cost.** None in speed. If enough lagging machines are up to make more commits on the old ledger than the right one has, the others join them.
The lagging machine may refuse the right ledger until that has passed the version that it wrote.
