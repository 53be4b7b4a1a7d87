# Slow code between two jobs leaves the next one to a single machine

Group: scripts. Kind: broken promise. Rank: 3. State: open.

**Found by.** A reviewer, from another's report.

**How it showed.** On three nodes of Slurm, a script slept for 22 s between two short jobs. The second ran on one machine, and said that nothing was being saved, and that its result had only one copy (promise 55). The script ended well. With 12 s, all three took part in both of two runs; the other reviewer had seen it with 12 s too.

**Cause.** The others begin that code only when the first machine has reached the next job, so they come later by as long as it takes. A coordinator waits 10 s for its members, or the failure timeout if that is longer.

**Attempts.** A longer wait would only move the limit. So it was built that each machine shows, in the shared directory, that it is alive and catching up, and that the next job waits while one is.
After 22 s of sleep the second job then had both of two machines. But a script that takes a file lock between its jobs, and ends in 12 s today, was still waiting after 60 s: the first machine held the lock, and waited for the one that wanted it.
A machine that is slow cannot be told from one that is blocked, and a hang is worse than a result with one copy, so it was taken out.
Left to try: wait only for as long as the first machine took over that code. That would not help where the code is slow only on the others, as in the test.

**To avoid it.** Give a `--failure-timeout` that is longer than that code takes, or move the code before the first job.

**Test.** `test_several_jobs.py::test_every_machine_takes_part_in_a_job_that_follows_slow_code`, which is expected to fail.

**Cost.** None.
