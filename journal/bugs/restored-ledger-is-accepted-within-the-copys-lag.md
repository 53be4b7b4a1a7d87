# A restored ledger was accepted if it lacked only the last half second

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** The second check of the promises (10, 27 and 66), in the story `ledger_goes_back`.

**How it showed.** Everything was killed with round 12 committed, and the ledger was replaced by a backup from half a second earlier. All machines went on from round 6 without a word. The answer was right.

**Cause.** A machine knows the ledger's past by its copies of the record. The launcher gathered its node's records for 500 ms before it copied the last. And `status` kept no copy of what it showed of a job that had stopped.

**Fix.** The launcher copies each record as its node passes it on, which is within 25 ms. `status` also keeps what it shows of a stopped job, if that is the run that the machine knows.
[A commit that no launcher has seen](restored-ledger-hides-a-commit-that-no-launcher-saw.md) was mended later.

**Test.** `test_operator.py::test_a_launchers_copy_of_the_record_does_not_wait_for_its_next_poll`, and `test_a_restored_ledger_is_refused_though_no_launcher_saw_the_commit[True]`.

**Review.** A reviewer killed three machines four times, asked each for its status, and resumed them with and without `--from-start`. None was refused, and the answer was right.
The first test needed two commits within 0.4 s, and so a fast disk. It [now stops the launcher's clock](../reviews/changed-tests.md).

**Cost.** A launcher syncs a small file for each commit, up to 40 times a second with `--commit 1`, where it was twice. Nodes do not wait for that.
