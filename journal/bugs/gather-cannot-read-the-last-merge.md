# A gather that reads the plan's last merge fails the job at its end

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The job failed with "read before its merge had run". An empty step after the merge cured it.

**Cause.** The result of the last step was never broadcast.

**Fix.** It is, if a gather takes the block.

**Test.** `test_plan.py::test_a_gather_reads_the_last_merge`, `test_mistakes.py::test_a_gather_reads_the_last_merge_and_belongs_to_its_job`

**Cost.** Such a gather no longer overlaps with the last merge, and waits one round more.
