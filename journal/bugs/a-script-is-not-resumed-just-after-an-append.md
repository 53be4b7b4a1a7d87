# A script that stops just after an append is not resumed

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** A loop of `compute(append_dim=)` was killed between two calls, and its resume exited with 2. Under Slurm, a script whose append had nothing new ran its end on every node, and the batch job failed with no reason.

**Cause.** An append that had been made already returned without a job. So the next call took its place among the script's jobs, and separate machines had no leader.

**Fix.** Such a call makes an empty job that stands in for the real one. On one host it only keeps the place. Separate machines run it, or pass the real one if an earlier run had that.

**Test.** `test_resuming_series.py::test_a_script_that_appends_is_resumed_wherever_it_has_stopped`, and the tests after it.

**Cost.** On separate machines, an append with nothing new takes as long as an empty job.
