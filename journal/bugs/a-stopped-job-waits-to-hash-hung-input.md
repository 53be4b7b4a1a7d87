# A job that was stopped waited 45 s to hash input whose storage hung

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that hashes small input](restored-backup-cannot-be-resumed.md), which brought it.

**How it showed.** The input's file system was paused, and the job got SIGTERM. After 45 s it had neither ended nor named the command that resumes it. Before that fix, it took 0.3 s.

**Cause.** Each hash had the deadline of input that a job needs.

**Fix.** After a signal, all hashes together have 5 s. Those that were taken by then are kept.

**Test.** `test_resumed_input.py::test_a_job_whose_input_cannot_be_read_stops_without_its_hash`

**Review.** A reviewer read the change, and ran its test twelve times on two busy cores. [A later hash](a-finished-job-waits-for-ever-to-hash-an-earlier-output.md) had no deadline at all.

**Cost.** Input that was too slow for that needs `--unchanged` if it is restored.
