# A sliding job can fail for a variable that its callbacks name but never read

Group: library. Kind: lesser fault. Rank: 3. State: open.

**Found by.** Mending finding B of [an independent check of sliding](../reviews/sliding-and-stripes.md).

**How it showed.** A callback named two variables whose `lat` runs opposite ways, and the job's input had no `lat`. Reading only the one worked. Reading only the other failed, with "two variables have the same lat in different orders".

**Cause.** Without a coordinate of its own, the job seems to take its order from the first variable that is named.

**To avoid it.** Sort them alike.

**Test.** `test_known_issues_in_python.py::test_a_sliding_job_reads_only_one_of_two_variables_that_run_opposite_ways`, which is expected to fail.
