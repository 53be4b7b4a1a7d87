# A machine that stalls in a loop of appends takes the result of a later job on the record

Group: scripts. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check of [the fix for stalled machines](a-stalled-machine-reads-the-output-of-a-later-job.md). It breaks promises 6 and 8.

**How it showed.** For two days, a script on two machines appended a day, opened the record by its path, and reduced it. One machine stalled after the first append, and the other died at the end.
The first took over, and printed 3, 3 in place of 1, 3, with status 0. So did one whose script replaced an output in a loop, and loaded it with xarray.

**Cause.** Its first reduction sees the longer record, and so has the identity of the last job. It goes there as if the script had skipped the jobs between, and never comes to the append at which it would be stopped.

**Fix.** Before it runs, a job notes those of its paths that an earlier job has written. A machine leaves the program rather than jump over such a job, if that has ended since its command was given, and it has passed the earlier one (`session/reused_paths.cpp`).
To bar every jump over a job that began after this process would be simpler. But a slow machine rightly skips a job whose new output it finds. One that is catching up passes appends as before, unless it has opened their record through Blockwork.

**Cost.** A stalled machine also [leaves](an-overtaken-machine-does-not-rejoin.md) if its script really skips the append. A job that uses a path again writes one small file, which is not synced, and a jump looks for that in each job since the command.

**Test.** `test_overtaken_machines.py::test_a_stalled_machine_does_not_take_the_result_of_a_later_job_on_the_record` and `test_it_may_skip_a_job_that_has_only_created_its_output`.
