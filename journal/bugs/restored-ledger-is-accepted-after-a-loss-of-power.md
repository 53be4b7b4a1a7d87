# A restored ledger was accepted by machines that had lost their power

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the mends for commits, by emptying each machine's `last-record`, as a loss of power can, and restoring the ledger from a backup.

**How it showed.** Two machines that had shown a commit began again at round 0, without a word, and ended with status 0.

**Cause.** The ledger was compared only with copies of the record that are never synced. The one that is synced was written once in each epoch, and not consulted.

**Fix.** A node's launcher syncs `epoch-record` for each new commit too, before it shows that commit. A resume compares the ledger with the newest of all three copies.

**Test.** `test_operator.py::test_a_restored_ledger_is_refused_without_the_files_that_were_never_synced`. The path of a machine that joins through a peer has no test.

**Review.** A reviewer killed machines at random, emptied their unsynced copies, and resumed them, also after `--from-start`. The right ledger was never refused.

**Cost.** A small file is synced up to twice a second on each machine, outside the node. On a slow disk, the launcher's display and its answer to a signal lag by that much.
A commit that no launcher had seen yet is still unknown, and a job on local machines syncs no copy.
