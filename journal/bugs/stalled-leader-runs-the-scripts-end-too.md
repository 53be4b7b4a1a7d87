# A machine that stalls in the code after the last job runs it beside its successor

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools, by reading.

**How it showed.** The machine that ran a script's end was stopped for over 10 s. Another took its place and ran the end. The first then woke and finished it too.

**Cause.** A stalled machine cannot be told from a dead one, and the script's own code asks nobody before it writes.

**Fix.** A thread wakes no earlier than the script does, but a signal is handled before the script's next instruction. So the leader keeps a timer of the kernel, which each renewal of its lease puts off.
If it fires and there is a successor, the script's thread waits in the handler. It goes on if the program reaches another job or it has taken the role back, and the process exits if the program has ended.
The stall is then like a death, and the end must still be safe to repeat.

**Test.** `test_between_jobs.py::test_a_machine_that_stalls_in_the_end_does_not_finish_it_after_its_successor`, and the one after it.

**Review.** A reviewer paused the leader with a file locked, in the middle of writing NetCDF, and before its successor was paused too. [The first](a-held-leader-keeps-its-lock-for-ever.md) and [the third](two-leaders-that-stall-in-turn-both-finish.md) were mended, and [the second](a-stall-while-a-script-writes-netcdf-fails-it.md) is open.
[A job that was run from a thread](a-leader-whose-job-ran-on-a-thread-is-not-held-back.md) escaped the fix, which was mended too. An end that cannot be repeated, such as a plain `mkdir`, now fails on both.
Scripts of four or five jobs ran on three machines, by hand and under Slurm, with up to three random kills, stops and pauses each: 71 runs before those mends and 42 after. Each gave the right answer, and finished its end once.

**Cost.** The signal `SIGRTMAX-2` is taken on separate machines. A system call that was under way still completes, and the script's other threads and children are not held.
