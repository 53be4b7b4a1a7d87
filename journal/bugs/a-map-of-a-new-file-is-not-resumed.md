# A script that maps a new file for writing cannot be resumed

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Trying the suspected faults that had no test.

**How it showed.** Another program wrote a file just before the script began, which mapped it with `r+`. Even `--unchanged` was refused as another job.

**Cause.** A map that the script has filled counts by its cells, and any other by its time. A file from the second before the start passed for one that the script had filled, but only in the first run.

**Fix.** That second of slack is allowed only if the file's time is a whole second.

**Test.** `test_one_answer.py::test_a_script_is_resumed_that_maps_for_writing_what_was_written_just_before_it_began`.

**Cost.** Less of a difference between a file server's clock and the host's is forgiven. The job is then refused.
