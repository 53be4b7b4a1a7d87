# The sweeper of a killed launcher killed a worker of another job

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that brought it](program-of-a-callback-outlives-a-killed-launcher.md).

**How it showed.** A node's workers were lost while `finish` ran, and another job's workers were given their ids. When the first launcher was killed, the other job lost a worker.

**Cause.** A worker's mark was only its id, and the launcher keeps the ids of dead workers until they are replaced.

**Fix.** The mark also has a random tag of the launch, and the sweeper goes by that alone.

**Test.** `test_child_processes.py::test_a_launcher_that_is_killed_in_finish_takes_its_own_programs_with_it_and_no_others`

**Review.** A reviewer read the change, and ran its test on two busy cores. Nothing else was tried.

**Cost.** None.
