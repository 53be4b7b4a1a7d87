# A job that was killed while its etcd started could be neither run again nor resumed

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who checked the promises (seed 460260).

**How it showed.** The same command said that `etcd` "is in the way", and `resume` that the directory held no job. Nothing was lost.

**Cause.** etcd is started before `job.json` is written, and without that file its folder was taken for the user's.

**Fix.** A mark says that etcd is starting, until `job.json` is written. The same command removes what a marked start has left.

**Test.** `test_host_limits.py::test_a_job_that_is_killed_while_etcd_starts_can_be_started_again`

**Review.** A reviewer killed a launcher with a real etcd after 0.1, 0.4 and 0.8 s, and the job went on rightly each time. The first script passes.
With the default ledger [the same bug was still there](killed-before-job-json-is-written.md), and is fixed.

**Cost.** One synced file at the start of a job with `--ledger etcd`.
