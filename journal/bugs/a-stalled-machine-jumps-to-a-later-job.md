# A machine that stalls in a loop of appends takes the result of a later job on the record

Group: scripts. Kind: wrong answer. Rank: 3. State: open.

**Found by.** An independent check of [the fix for stalled machines](a-stalled-machine-reads-the-output-of-a-later-job.md). It breaks promises 6 and 8.

**How it showed.** For two days, a script on two machines appended a day, opened the record by its path, and reduced it. One machine stalled after the first append, and the other died at the end.
The first took over, and printed 3, 3 in place of 1, 3, with status 0.

**Cause.** By reading, its first reduction sees the longer record, and so has the identity of the last job. It goes there as if the script had skipped the jobs between, and never comes to the append at which it would be stopped.

**Why it is not fixed.** Nothing has been tried. A machine would have to check the outputs of the jobs that it jumps over, without refusing a script that really skips them.

**To avoid it.** Reduce what the append returns.

**Test.** `test_records_that_are_ahead.py::test_a_stalled_machine_does_not_take_the_result_of_a_later_job_on_the_record`, which is expected to fail.
