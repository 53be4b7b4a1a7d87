# After two calls on two threads, no signal stopped the script

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** SIGINT and SIGTERM were ignored from then on.

**Cause.** The second call took the first one's handler for the program's own, and put that back.

**Fix.** The handlers count their users, under a lock.

**Test.** `test_faults.py::test_after_two_jobs_on_two_threads_a_signal_still_stops_the_script`

**Cost.** None.
