# A script that was started again on new stores exited with 0, though its last output was gone

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tasks. It broke promises 70, 71 and 79.

**How it showed.** A script had ended on three nodes with `--jobs-dir`. Its stores and its last output were deleted, and the same commands given. All exited with 0, and nothing was written.

**Cause.** A machine that took no part in a finished job is refused unless it can see the output. In a program it was excused, since it may only be on its way to a later job.

**Fix.** It is not excused if it has seen the program end after this job, and so is being asked to repeat that end.

**Test.** `test_between_jobs.py::test_new_stores_do_not_call_a_program_done_whose_last_output_is_gone`

**Review.** A reviewer ran the first case again, and it passed. The cost below is real: where the last job only printed its answer, a machine that had come after the end exited with 2 on the repeat, and with 0 before the fix. The holders printed the answer again. Where the job had an output that it could see, it exited with 0.

**Cost.** A machine that took no part in the last job, and is given the same command again, can exit with 2, as it does without `--jobs-dir`.
