# One C++ job's result answers for another job's gather

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A developer of the fixes for the library.

**How it showed.** Seen by reading: `Result::get` took any `Gathered`, and gave the list with that number.

**Cause.** Unlike `Merged`, it did not name its job.

**Fix.** It has the job's serial number, and `get` throws for another.

**Test.** `test_mistakes.py::test_a_gather_reads_the_last_merge_and_belongs_to_its_job`

**Cost.** None.
