# Slow code between two jobs leaves the next one to a single machine

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, from another's report.

**How it showed.** On three nodes of Slurm, a script slept for 22 s between two short jobs. The second ran on one machine, and said that nothing was being saved, and that its result had only one copy (promise 55). The script ended well. With 12 s, all three took part in both of two runs; the other reviewer had seen it with 12 s too.

**Cause.** The others begin that code only when the first machine has reached the next job, so they come later by as long as it takes. A coordinator waits 10 s for its members, or the failure timeout if that is longer.

**Attempts.** A longer wait would only move the limit. So it was built that each machine shows, in the shared directory, that it is alive and catching up, and that the next job waits while one is.
After 22 s of sleep the second job then had both of two machines. But a script that takes a file lock between its jobs, and ends in 12 s today, was still waiting after 60 s: the first machine held the lock, and waited for the one that wanted it.
A machine that is slow cannot be told from one that is blocked, and a hang is worse than a result with one copy, so it was taken out.
The other idea was to wait only for as long as the first machine took over that code.

**Fix.** Both ideas together (`launcher/catching_up.cpp`). Followers show that they are catching up, so a dead one costs only 2 s. A machine waits for them for at most twice as long as it took over
that code itself, so a blocked one causes no hang. After code of less than 5 s nothing changes, since the coordinator's own 10 s are enough.
What remains is no bug. A machine that is far slower than the first cannot be told from a blocked one. It is left out like any late machine, and a job that ends with one copy says so.

**Test.** `test_several_jobs.py::test_every_machine_takes_part_in_a_job_that_follows_slow_code` and `test_a_follower_that_waits_for_the_next_job_to_end_does_not_hang_it`.
The earlier test was wrong: its follower waited for the second job to end, which is the case of the lock. It is now the second test.

**Cost.** A job that follows more than 5 s of the script's own code starts up to 2 s after its last machine has come.
