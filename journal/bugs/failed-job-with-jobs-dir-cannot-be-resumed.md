# With `--jobs-dir`, no command resumed a later job that had failed

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The same commands repeated the failure, and `resume` did not reach the job.

**Cause.** Only `resume` clears a failure, and it forgot `--jobs-dir`.

**Fix.** `job.json` records it.

**Test.** `test_resuming_scripts.py::test_nodes_go_on_with_a_later_job_that_has_failed_and_can_start_again`

**Cost.** None.
