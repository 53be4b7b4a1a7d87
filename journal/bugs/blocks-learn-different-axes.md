# Some workers transpose the grid

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A job that was not told its axes summed to 2,464 for 2,016, when its blocks began with variables that were stored in different orders.

**Cause.** Each worker learned the axes from the first variable that it read, and nothing compared them.

**Fix.** If the variables that callbacks can reach could teach different things, the plan ends with a merge that compares what the workers have learned. A restored state is compared too.

**Test.** `test_dimensions.py::test_workers_that_learn_different_things_fail_the_job`

**Cost.** One more merge in such jobs, and a refusal at their end.
