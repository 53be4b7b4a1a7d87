# On nodes with `--jobs-dir`, `--from-start` was always ignored

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Nothing ran, but each machine said that others were running the program, and the job went on from its commit.

**Cause.** `is_status_changing` had come to return an `optional<bool>`, and one caller tested only whether it had a value.

**Fix.** That caller reads the value. A ledger that is too slow to tell counts as a running program, so that nothing is dropped on a guess.

**Test.** `test_from_start.py::test_from_start_drops_the_commit_of_nodes_that_were_stopped`

**Cost.** None.
