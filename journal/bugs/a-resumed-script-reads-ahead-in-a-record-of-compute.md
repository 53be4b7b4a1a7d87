# A resumed script's own code reads ahead in a record that it has extended

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** A loop appended a part with `compute(append_dim=)`, opened the record with xarray, and summed it. Its resume printed 20, 20, 30 in place of 10, 20, 30, with status 0. The same happens with the files of a census,
and to the commands between two appends of a batch script that Slurm has requeued. [Blockwork's own calls in Python are refused there](calls-read-ahead-in-a-record-of-compute.md).

**Cause.** The first append finds its part in the record, and passes. The code after it then opens the longer record.

**Why it stayed open.** Take two scripts with the same calls, of which one also opens the record between its appends. Without a watcher on the files, Blockwork sees the same of both, and so must treat them alike.
It can give the reader the right answer only by cutting the record back, which promise 138 forbids. So it must pass both, or refuse both. We built the refusal, with an option by which the analyst vouches for the script.
It was sound, but no loop of appends could then be resumed or requeued by default, against promise 55, and we took it out. [The journal](../records-that-are-ahead.md) has the other ways.

**Before the first append.** Nothing is known yet of the record there, and a script may rightly open it to see what is left to do. A call that reads it is compared with the saved jobs, and mostly refused. But if the script repeats that call after its append,
it matches the later job, and gets the later number. [`compute` then refuses the append](a-call-before-the-first-append-reads-ahead.md). The census does not, and nor does a job that simply replaces the file. Neither can show that it has been made before:
a census is known only by the names of its files, which a script may use again for new days, and the other job may depend on the wrong number. To go by the line of the first call would refuse a script that uses it to decide whether to append.

**While a machine catches up.** Until a resumed or late machine has come to a job that has yet to be run, it also passes the appends that the others have made since its start. If it stalls there, what its own code reads may include those.
It leaves the program only [if it has opened the record through Blockwork](a-resumed-machine-that-stalls-reads-ahead.md). To make it leave in every case could keep it from ever joining a running loop of appends.

**In a batch script.** After a requeue, a `blockwork slurm -- blockwork tracks` between two appends finds other input, and runs again on the longer catalog. We could refuse it. But if each turn writes its tracks to one path, the script ends rightly, with nobody attending.
Up to that call, it cannot be told from one that keeps each turn's tracks.

**Fix.** An append that finds its part already there is refused, [unless it has `exist_ok`](../records-that-are-ahead.md#the-rule-now). The word stands in the code, so a requeue has it too. The same word is needed to pass a finished job whose output Blockwork has read for the script. That ends all the cases above but one: [the script's own code before a plain job](own-code-reads-a-file-that-a-later-job-has-replaced.md).

**Test.** In `test_records_that_are_ahead.py`, `test_nor_does_the_scripts_own_code`, `test_nor_one_before_another_job_that_replaces_its_input` and `test_nor_does_one_that_was_resumed`; and `test_requeued_scripts.py::test_tracks_after_each_append_end_as_they_did`.
