# A test starts a requeued job sooner than Slurm allows

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** `make test`, once, in `test_slurm.py::test_a_requeued_job_continues_from_its_commit`.

**How it showed.** The test waited in vain for the job's second run. Slurm's log said "Killing non-startable batch JobId=1: Job credential revoked". Blockwork had saved and stopped, and was never started again.

**Cause.** The test, and not the system. Slurm holds a requeued job back for two minutes, and the test overrides that. The requeue and the new start then fell within one second, and Slurm refused the new credential.

**Fix.** `Batch.start_again` waits for the clock's next second before it overrides the delay. No assertion, limit or workload has changed.

**Test.** That test, `test_a_requeue_does_not_repeat_from_start`, and the promise check's scene of a requeue.

**Cost.** About a second in each.
