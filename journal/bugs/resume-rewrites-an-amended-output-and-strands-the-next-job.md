# A job that reads an output to which `finish` has added cannot be resumed

Group: scripts. Kind: lost data. Rank: 2. State: open.

**Found by.** A tester of the operator's tools.

**How it showed.** On local machines, the first job's `finish` added an attribute to its output, and the second job read that file and was stopped. The resume put the file aside, wrote it again, and refused the second job as having other input.

**Cause.** A resume runs `finish` again, so `Publisher::keep_what_is_published` does not keep a file that it has changed. The new file has another time.

**Attempts.** [The comparison by a hash](a-script-that-tidies-its-outputs-cannot-be-resumed.md) has the same limits here, and what is left to try there would mend this too.
Two others were not built, since either can give a wrong answer: to keep the file and run `finish` would add to it twice, and to pass over `finish` would lose whatever it sets in the script.

**To avoid it.** Give the attributes to `write_field`, or add to the file after the script's last job.

**Test.** `test_resuming_scripts.py::test_a_job_that_reads_an_output_to_which_finish_has_added_is_resumed`, which is expected to fail.
