# A lone survivor runs rounds on one-off input that has no second copy

Group: commits. Kind: broken promise. Rank: 3. State: open.

**Found by.** What was left by the fixes for [a job that starts alone](job-that-starts-alone-does-not-save-its-input.md) and for [a script's last survivor](last-survivor-says-that-it-is-saving.md).

**How it showed.** [Promise 29](../../docs/promise-list.md) says that input that is not re-readable is saved on two machines before the first round. If all disks but one die while it is loading, the rounds run with no saved copy.
In a script's later job, the last survivor runs them with one. Both say that nothing is being saved.

**Cause.** One disk cannot hold two copies, and the job goes on rather than wait.

**Attempts.** No fix keeps both promise 29 and promise 7. Let one of two machines die for good before the input is saved. If the other runs a round, it breaks 29. If it runs none, one death has ended the job, which breaks 7.
It cannot tell whether a machine will come back, so no wait of a fixed length helps. We keep 7: a wait would not bring back what has left the source, and a job that ends sooner is at risk for less long.
If blocks are then lost and loaded again, [the job says so](one-off-input-is-loaded-again-without-a-word.md).

**To avoid it.** Use three machines or more, or copy the input to a file and load that as re-readable.

**Test.** `test_node.py::test_a_lone_survivor_runs_no_round_on_unsaved_input`, which is expected to fail. The script's later job has no such test.
