# Workers that died outside callbacks were restarted for ever

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Under `ulimit -v`, or after a forgotten alarm, the job recovered hundreds of times and never failed.

**Cause.** Only a death inside a callback was reported as a crash.

**Fix.** Every death but one by SIGKILL counts as a crash of the worker's last callback.

**Test.** `test_child_processes.py::test_a_worker_that_keeps_dying_between_callbacks_fails_the_job`

**Cost.** The first such death now brings a quarantine of 30 s.
