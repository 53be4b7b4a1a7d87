# A program that a callback has started outlives a launcher that is killed

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for progress, whose test hung in its teardown, and a second one who read the change to that test.

**How it showed.** After SIGKILL to the launcher, its nodes and workers ended, but both programs that callbacks had started with `subprocess.run` ran on. Promise 72 says that nothing is left running.

**Cause.** It is the launcher that [ends what callbacks leave](children-of-callbacks-outlive-the-job.md). Without it there is only the signal for a parent's death, which a handler of `fork` asks for. `vfork` and `posix_spawn` run no such handler, and a grandchild does not inherit the request.

**Fix.** The launcher forks one more process, the sweeper, which holds no file and blocks all signals. If the launcher dies, it kills every process that bears the mark of its launch.
A process group for each worker would have hidden it from Ctrl-Z.

**Test.** `test_child_processes.py::test_a_program_that_a_callback_has_started_ends_with_a_launcher_that_is_killed`

**Review.** A reviewer tried ids that are used again, a `finish` that waits for all children, and a large script under `--memory`. The sweeper
[killed another job's worker](sweeper-kills-a-worker-of-another-job.md), [hung that `finish`](finish-waits-for-the-sweeper.md) and [was not counted](sweepers-memory-is-not-counted.md). All three are fixed.
By reading, it holds no pipe or lock. It was not tried under Slurm.

**Cost.** One idle process on each host. If it is killed together with the launcher, a callback's programs still run on.
