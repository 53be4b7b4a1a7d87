# In a resume, a call before the first `compute(append_dim=)` reads what that has appended

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of outputs, as a part of [a wider bug](a-resumed-script-reads-ahead-in-a-record-of-compute.md). It breaks promise 6.

**How it showed.** A script summed a record, appended a day, summed it again, and failed. Its resume gave 3 for the first sum in place of 1, with status 0. So did one without the second sum, if it had first appended to another record.

**Cause.** The first call matched the later job, as in a script that skips what it has done. After an append to another record, it was computed again on the longer file.

**Fix.** An append notes which part it adds. One that finds its part in the record is refused if a job had read that record before the script's first append to it, and another job, which this process has missed, has added that part.
That proves that the script has not skipped the append. To refuse at the first call would stop every script that does skip.

**Cost.** The script has been given the wrong number by then, and may have printed it before it exits with 2. A call that selects only the old part [is refused too](a-resume-that-reads-only-the-old-part-is-refused.md). A process keeps the paths of all its jobs' inputs.

**Test.** `test_records_that_are_ahead.py::test_nor_a_call_before_the_first_append` and `test_but_a_script_may_read_the_record_to_skip_what_it_has_done`.
