# A restored ledger is accepted if no launcher saw the commits that it lacks

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** Reading, when [the lag of the copies](restored-ledger-is-accepted-within-the-copys-lag.md) was mended. It is what remains of caveat F.

**How it showed.** The launchers were stopped while their nodes made commits. Then all were killed, and the ledger was restored from a backup. The job went on from the backup without a word. That costs work, but not the right answer.

**Cause.** A commit counts from the moment that it is in the ledger, and machines hear of it afterwards.

**Attempts.** Copying each record at once left a gap of some 25 ms, or for as long as the launcher is held up. No copy can close it. If all machines die as a commit is written, their disks are the same whether the write arrived or not.
After the restore, so is the ledger. To refuse would then refuse every job that dies during a commit. If nodes wrote the copy themselves, the test would pass, but that gap would stay.

**Fix.** Each node [syncs a mark of each commit](../marking-commits.md) before it logs that commit or deletes older replicas, and refuses a ledger that is behind its mark.
What remains is no bug. If all machines die as a commit is written, nobody was told of it and nobody has deleted anything for it, so no confirmed work is lost.

**Test.** `test_operator.py::test_a_restored_ledger_is_refused_though_no_launcher_saw_the_commit`, `Promise.AResumeRefusesALedgerThatHasGoneBack`, and the simulator's checker `marks.cpp`.
