# A machine that came late was refused if the `--jobs-dir` had been too full for a result

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that brought it](a-new-jobs-dir-on-a-used-ledger-hangs.md).

**How it showed.** The disk of `--jobs-dir` filled up while the first job ran on two nodes. A third came just after that job. It exited with 2, and advised another ledger. Before that fix it had waited, and taken part in the next job.

**Cause.** The directory showed no trace of the job's end, and so was taken for a new one.

**Fix.** A machine that cannot save its result leaves an empty file, `unsaved`, which counts as such a trace.

**Test.** `test_between_jobs.py::test_but_not_a_late_machine_whose_jobs_dir_was_too_full_for_the_result`

**Review.** A reviewer killed both nodes between two jobs, with `unsaved` in place of the result, and made room again. A resume gave the saved answer, and `--from-start` computed it again. A new `--jobs-dir` on a used ledger is still refused.

**Cost.** A new file. If the disk takes not even that, the late machine is still refused, and the others go on without it.
