# A job that reads an output to which `finish` has added cannot be resumed

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** On local machines, the first job's `finish` added an attribute to its output, and the second job read that file and was stopped. The resume put the file aside, wrote it again, and refused the second job as having other input.

**Cause.** A resume runs `finish` again, so `Publisher::keep_what_is_published` does not keep a file that it has changed. The new file has another time.

**Fix.** [The file is compared by its bytes](a-script-that-tidies-its-outputs-cannot-be-resumed.md), at any size. The old one is hashed before it is put aside, so the second job may also have been killed.
To keep the file and run `finish` would add to it twice, and to pass over `finish` would lose whatever it sets in the script.

**Test.** `test_resumed_input.py::test_a_job_that_reads_an_output_to_which_finish_has_added_is_resumed` and `test_resumed_input.py::test_so_is_a_large_one_whose_reader_was_killed`.

**Review.** A reviewer ran the first case again, and it was resumed. A killed reader was refused if `finish` then set another cell, even with the old time and `--unchanged`, and went on from its commit once the cell was back.

**Cost.** See that page. A `finish` that [writes other bytes each time](an-output-with-the-time-of-day-strands-the-next-job.md) stranded the next job, and now needs `--unchanged`.
