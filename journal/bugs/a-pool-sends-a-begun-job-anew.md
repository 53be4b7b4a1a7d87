# A pool drops a job's commits when a later machine asks for a module's value

Group: identity. Kind: lost data. Rank: 1. State: fixed.

**Found by.** An independent check of [the sending of modules' state](../module-state.md), which made it. No release had it. It breaks promises 6, 10, 11, 27, 29 and 151.

**How it showed.** A module had an object that the job never used, and that differed on some machines. Those were paused as the job began, or joined later and were then the only ones left. The job started again without a word, and loaded input that was not re-readable a second time. It answered 0 for 10, with status 0.

**Cause.** A machine that lacked a value asked the client for it, however far the others had come. The client answered by sending the call as a new job.

**Fix.** No machine asks, and a client sends each call once.

**Test.** `test_state_on_a_pool.py::test_later_machines_take_a_job_over_although_an_unused_value_differs`.

**Cost.** A pool again [misses some settings that are read indirectly](a-pool-misses-a-setting-beside-a-large-table.md).
