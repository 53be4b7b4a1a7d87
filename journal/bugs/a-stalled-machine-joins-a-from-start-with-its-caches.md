# A machine that stalled through a `--from-start` joined it with old values

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A developer, following a reviewer's lead.

**How it showed.** A callback read a file through `functools.cache`. One machine was paused, the file was changed, and the others were given `--from-start`. The machine woke and joined, and the answer mixed old and new, with status 0.

**Cause.** To a node, the new start looked like any rollback. Under `--jobs-dir` its launcher noticed only once the first job was done.

**Fix.** The record counts the starts. A node that sees the count change does not take that record, and its launcher exits with status 1, and names the command with which to join.

**Test.** `test_from_start.py::test_a_machine_that_stalls_through_a_start_from_the_start_does_not_join_it`

**Cost.** The record has a new field. A machine that was left running must be resumed.

**Review.** A stopped script of the earlier build, on one host, on a node and under `--jobs-dir`, was refused by `resume`, `resume --from-start` and its own command. No file was changed, and the earlier build then finished it.
`status`, and `--from-start` under `--jobs-dir`, say only that the ledger's record cannot be read. The tests of `--from-start` and of requeues under Slurm pass. But [a sound machine could leave](a-machine-leaves-a-from-start-that-it-was-given-too.md), which is open.
