# A job whose `finish` added to its output could neither run twice nor survive a death

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the core, by killing the writer in `finish`. The seals had brought it.

**How it showed.** `finish` set an attribute of the job's NetCDF file. A second run was refused with status 2. If the writer died there, the second holder exited with 1, and every resume with 2.

**Cause.** The change broke the seal, and was taken for a user's.

**Fix.** In a file system, an output is [lent to `finish`](../seals.md#finish). The next writer keeps an output that changed meanwhile as `displaced-*`, says so, and goes on. [In a bucket it is still open](finish-that-adds-to-a-store-in-a-bucket.md).

**Test.** `test_publishing.py::test_a_job_whose_finish_adds_to_its_output_can_run_again`, `test_so_can_one_whose_finish_has_raised`, `test_the_second_holder_takes_over_from_a_finish_that_has_added_to_the_output`, `test_a_resume_does_so_too_and_keeps_what_the_user_may_have_added`

**Review.** A reviewer let `finish` move, remove or replace the output or its folder, change directory, exit and run a job, and no first run failed. But with the first form of the fix, [what a user added meanwhile was lost](edit-during-finish-is-replaced-later.md).

**Cost.** A job with a `finish` syncs each output's folder once more.
