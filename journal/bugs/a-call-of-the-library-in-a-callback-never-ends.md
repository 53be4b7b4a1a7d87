# A job inside a callback never ended

Group: progress. Kind: hang. Rank: 3. State: fixed.

**How it showed.** Its workers aborted and were restarted ten times a second.

**Cause.** A worker cannot be a launcher, and nothing said so.

**Fix.** It is refused.

**Test.** `test_child_processes.py::test_a_callback_cannot_run_a_job`

**Cost.** A new refusal.
