# A pause of a minute while etcd started failed the job

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It ended with "etcd did not start".

**Cause.** The deadline counted time for which the launcher did not run.

**Fix.** A long gap between two polls counts as a short one.

**Test.** `test_host_limits.py::test_a_pause_of_a_minute_while_etcd_starts_costs_only_time`

**Cost.** None.
