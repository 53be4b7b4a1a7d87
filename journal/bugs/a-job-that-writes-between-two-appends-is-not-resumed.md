# On separate machines, a script cannot be resumed if a job has written what it read from a record between two appends

Group: scripts. Kind: broken promise. Rank: 4. State: open.

**Found by.** Fixing [the same for jobs without outputs](a-script-with-a-job-between-two-appends-is-not-resumed.md). It breaks promise 55.

**How it showed.** A script gave what an append had returned to `compute` with another output, appended again, and failed. Its resume exited with 2 at that job, which "had another program, plan, arguments or input". Nothing was lost.

**Cause.** The second append has replaced the file that the job read, so its saved result cannot be checked.

**Attempts.** A job without outputs is computed again by each machine alone. This one would have them all write one file, and would change the input of the jobs after it, which the chain cannot run again.

**To avoid it.** Run the script again, in a new directory. It skips the appends that have been made.

**Test.** `test_records_that_are_ahead.py::test_so_is_one_that_has_an_output`, which is expected to fail.
