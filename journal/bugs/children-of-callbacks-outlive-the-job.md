# Processes that a callback started outlived the job, and a pool could hang it

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `job | tee log` never ended, programs went on after Ctrl-C, and `with multiprocessing.Pool()` never returned.

**Cause.** Only the workers were killed, and their children inherited an ignored SIGTERM.

**Fix.** Workers handle SIGTERM, so their children obey it. They mark their descendants, and the launcher kills those that it adopts from a worker that has ended. If the launcher itself is killed by SIGKILL, another process does so.

**Test.** `test_child_processes.py::test_what_a_callback_starts_obeys_sigterm_and_ends_with_the_job`, `test_no_callback_goes_on_whose_child_a_batch_system_has_ended`, `test_a_job_that_reads_remote_data_still_saves_when_every_process_gets_sigterm`

**Review.** A reviewer sent SIGTERM to all of a job whose callbacks run programs. It lost its rounds since the last commit, and [said that it had saved](sigterm-sets-a-job-back-and-says-that-it-saved.md). Another killed the launcher, and [the programs ran on](program-of-a-callback-outlives-a-killed-launcher.md).

**Cost.** A worker that is itself sent SIGTERM ends if a child of its does, so a batch system's last commit may be lost. The reader of remote data ignores the signal.
