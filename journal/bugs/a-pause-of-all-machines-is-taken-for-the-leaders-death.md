# Three pauses of the whole allocation failed a script, as "killed on 3 machines in turn"

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, with SIGSTOP and with `scontrol suspend`.

**How it showed.** All machines were paused for 12 s while one ran the script's own code. Another took over and began that code again. After the third pause all exited with status 1.

**Cause.** A follower counted the time in which it was stopped itself as the leader's silence, and usually woke first.

**Fix.** The leader's lease is watched by a clock that counts at most 2 s between two looks (`WatchedClock`). So a pause of any length uses up 2 s of the leader's 10 s.

**Test.** `test_several_jobs.py::test_a_pause_of_all_machines_between_jobs_is_not_taken_for_the_leaders_death`

**Review.** A reviewer read the fix, and found no fault. No other trigger was tried.

**Cost.** If one look at the shared directory takes over 2 s, a dead leader is replaced after five looks, which is later than 10 s.
