# A script's later job was refused when it was resumed with other resources

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It chose other blocks than before, on a host with fewer cores, or if the calls differed in `processes`.

**Cause.** It took the resources that the first job had recorded.

**Fix.** Resources are recorded by the options with which they were asked for, and are looked up in the jobs that are still to come.

**Test.** `test_resuming_scripts.py::test_a_later_job_keeps_the_blocks_that_it_chose`

**Cost.** None.
