# A job that was killed before it had written `job.json` could not be started again

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the same fix for etcd](killed-while-own-etcd-starts.md).

**How it showed.** With the ledger in a directory, a kill during the first or second sync left `ledger` or `secret` "in the way" of the same command. Nothing was lost.

**Cause.** Both are made before `job.json`, and only a start with etcd was marked.

**Fix.** Every start on local machines leaves the mark, `job-is-starting`, and the same command removes the empty ledger too.

**Test.** `test_operator.py::test_a_job_that_is_killed_before_it_has_described_itself_can_be_started_again`

**Review.** A reviewer killed a launcher at each of its syncs, and the job went on rightly. But the mark could make the next start [remove a ledger of the user's own](failed-start-removes-a-later-ledger.md), which is fixed.

**Cost.** One more file at the start of a job. It is synced only for etcd.
