# A sliding job could fail for a variable that its callbacks named but never read

Group: library. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** Mending finding B of [an independent check of sliding](../reviews/sliding-and-stripes.md).

**How it showed.** A callback named two variables whose `lat` runs opposite ways, and the job's input had no `lat`. Reading only the one worked. Reading only the other failed, with "two variables have the same lat in different orders".

**Cause.** A worker learns the order of a coordinate from the first variable that it reads. Other jobs compare what their workers have learned in a last step, which a job that slides does not have.
So it took the order from the first variable that its callbacks named, before it began.

**Fix.** If the named variables disagree, the job's scan also carries what each worker has learned, and fails if two differ. A job without a scan is given one. The last window is finished only after that, so nothing is published before.
The callbacks `receive` and `rows_of` run after the scan. So the order still comes from the first variable on the grid that one of those two names, and reading the opposite one is refused, with the advice to sort them alike.

**Test.** `test_sliding.py::test_either_of_two_variables_that_run_opposite_ways_may_be_the_one_that_is_read`. `test_two_workers_may_not_each_read_one_of_them` shows that the guard still holds.

**Cost.** Only such a job pays: each of its blocks and windows pickles the grid's coordinates, and its scanned values are pickled twice.
