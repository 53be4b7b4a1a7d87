# `resume --from-start` failed on the directory that a node had printed

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Under `--jobs-dir`, a node that is stopped in a later job names `STORE/job-2`. With `--from-start` that dropped the commits, and then failed with "filesystem error: cannot remove".

**Cause.** The program held the directory that `resume` was given, and a new start removes the stores of later jobs.

**Fix.** It holds the machine's first store.

**Test.** `test_from_start.py::test_from_start_can_be_added_to_the_command_that_a_node_prints_in_a_later_job`

**Cost.** None.

**Review.** A reviewer read the change, and saw the test fail without it.
