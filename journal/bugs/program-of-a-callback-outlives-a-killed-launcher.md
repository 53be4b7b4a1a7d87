# A program that a callback has started outlives a launcher that is killed

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of the fixes for progress, whose test hung in its teardown, and a second one who read the change to that test.

**How it showed.** After SIGKILL to the launcher, its nodes and workers ended, but both programs that callbacks had started with `subprocess.run` ran on. Promise 72 says that nothing is left running.

**Cause.** It is the launcher that [ends what callbacks leave](children-of-callbacks-outlive-the-job.md). Without it there is only the signal for a parent's death, which a handler of `fork` asks for. `vfork` and `posix_spawn` run no such handler, and a grandchild does not inherit the request.

**Attempts.** None was built. A process group for each worker would hide it from Ctrl-Z, and somebody would still have to signal the group.
The fix left to try is one more process, which waits for the launcher's end and then kills all that bears the mark of one of its workers.

**To avoid it.** Stop a job with SIGTERM or Ctrl-C, or send SIGKILL to its whole process group.

**Test.** `test_child_processes.py::test_a_program_that_a_callback_has_started_ends_with_a_launcher_that_is_killed`

**Cost.** None.
