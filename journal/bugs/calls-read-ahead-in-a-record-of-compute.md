# In a resumed script, Blockwork's calls read ahead in a record of `compute`, or through `open_labels`

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Two independent checks of outputs.

**How it showed.** A loop appended a part, opened the record by its path, and gave it to `bw.compute`. Its resume printed the last part's number for the first, with status 0. So did one that read a census's labels in a bucket by `bw.open_labels`.

**Cause.** Only the census noted that its outputs were ahead of the script. Nothing looked at that as a file was opened, and a job found no path for a store in a bucket, nor for a downloaded file.

**Fix.** `compute` notes it too. `bw.open`, `open_labels` and all else that takes paths refuse such a record, and every call refuses a lazy array of it among its arguments, unless the append has returned that. See [the journal](../records-that-are-ahead.md).
[The script's own code](a-resumed-script-reads-ahead-in-a-record-of-compute.md) still reads ahead.

**Review.** For a while, a resume took a record to be ahead only if one of its jobs had noted an append to it. An independent check showed two wrong answers with status 0: after `--from-start` on separate machines, which drops those notes,
and where cron had extended the record after the script's idle append, which makes none. Every resume is guarded again.

**Cost.** Such a call is refused although it may select only the part that was there. So is one in a resumed or requeued script that has [only repeated an early part](a-resume-that-repeats-an-early-part-is-refused.md) of a longer record. Each append makes one more durable write.

**Test.** `test_records_that_are_ahead.py::test_a_resumed_script_does_not_read_ahead_in_a_record_of_compute`, `test_nor_in_the_outputs_of_a_census`, `test_machines_that_start_again_do_not_read_ahead` and `test_a_resume_does_not_read_what_another_has_added_since_its_idle_append`.
