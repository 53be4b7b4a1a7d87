# The search of a state did not end on tuples that hold one another

Group: library. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for states, by reading.

**How it showed.** A callback put 25 levels of `tree = tree, tree` into its state, and the job took 15 s, against 0.7 s for 20 levels. The test has 60, and was not waited for on the old code.

**Cause.** `can_change` recursed into every tuple as often as it was held, and as deeply as tuples were nested.

**Fix.** It keeps a list of those that wait, and a set of those that it has seen.

**Test.** `test_sharing.py::test_tuples_that_hold_one_another_many_times_are_searched_once`

**Cost.** None.
