# A stalled leader was not held back if a thread had run its job

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that holds a replaced leader back](stalled-leader-runs-the-scripts-end-too.md).

**How it showed.** A script ran its job on a thread, and its end on the main one. Its machine was paused there and replaced, and both machines finished the end.

**Cause.** The timer signalled only the thread that had run the job.

**Fix.** A second timer signals the main thread.

**Test.** `test_between_jobs.py::test_a_machine_that_stalls_is_held_back_although_a_thread_ran_its_job`

**Review.** A reviewer ran the whole script on one thread, and each job on a thread of its own. The leader was replaced between two jobs, and its successor lived or was killed. The end was finished once each time.

**Cost.** None.
