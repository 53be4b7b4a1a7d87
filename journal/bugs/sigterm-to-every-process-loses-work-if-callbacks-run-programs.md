# SIGTERM to every process loses the work since the last commit if callbacks run programs

Group: scripts. Kind: broken promise. Rank: 2. State: open.

**Found by.** A reviewer of the fix by which [such programs obey SIGTERM](children-of-callbacks-outlive-the-job.md), which brought it. That fix stays, since without it a pool hangs the job.

**How it showed.** `timeout`, `scancel` and a time limit with no warning signal all of a job's processes. The job goes back to its last commit, and [says so](sigterm-sets-a-job-back-and-says-that-it-saved.md).

**Cause.** The signal ends the program, and its worker ends too, with the only copy of its blocks' present states.

**Attempts.** Where Blockwork itself passed the signal on, [it now spares those programs](slurms-warning-loses-work-if-callbacks-run-programs.md).
Otherwise the worker cannot save. A program that handles SIGTERM may exit with 0 and half its work done, before the worker has had the signal. That looks just like one that had finished, and the callback has by then changed its block's state in place.
Left to try: keep a copy of each state from before its last callbacks, and commit an earlier round than the one that has begun. That is a change of the protocol.
Two cheaper ways were considered, and not built. Copying states only once a worker has had a child comes too late for the first callback that starts one, which may have changed its state by then; so every job would pay for a copy before every callback.
A process group of their own would spare the programs from `timeout`, but not from Slurm, which goes by control group, and would hide them from Ctrl-Z.
Nor can a worker undo only the callback that the signal has struck, and call it again. The program may have had the signal first, so an earlier callback may be the spoiled one, and its messages have left by then.
The job would need a consistent copy of all blocks that is older than the signal, and that is what a commit is. So this stays open, and costs at most the work since the last commit.

**To avoid it.** Signal only the launcher, as `timeout --foreground` does. Under Slurm, keep the `--signal` line of `examples/job.sbatch`.

**Test.** `test_child_processes.py::test_sigterm_to_every_process_saves_a_job_whose_callbacks_run_programs`, which is expected to fail.
