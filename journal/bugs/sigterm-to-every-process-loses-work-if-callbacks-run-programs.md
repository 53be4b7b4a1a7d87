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

We signalled every process of a job on two machines in round 151, with `--grace 5`, once for each cell. The table has the round that was saved.

| each callback | `--commit 10000000` | `auto` | `every` |
| --- | --- | --- | --- |
| sleeps for 0.05 s | 153 | 152 | 152 |
| runs `sleep 0.05` | 2 | 143 | 151 |
| runs a shell that ignores SIGTERM and sleeps as long | 1 | 151 | 152 |
| runs no program, but outlasts the grace in that round | none | 103 | 150 |

So it would not be enough to make programs ignore the signal: a worker cannot know that one has. And the test's first case, whose program outlasts the grace, asks for more than a job without programs gets. Its second asks only for promise 60.
A copy before every callback is too dear for a default. To serialize a state of 64 MB took 51 ms on a busy host, where a callback that adds 1 to each cell took 2.4 ms.

**To avoid it.** Give `--commit every`, or signal only the launcher, as `timeout --foreground` does. Under Slurm, keep the `--signal` line of `examples/job.sbatch`.

**Test.** `test_child_processes.py::test_sigterm_to_every_process_saves_a_job_whose_callbacks_run_programs`, which is expected to fail.
