# A program with a new `--jobs-dir` waited for ever on a ledger that had been used

Group: scripts. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tasks. It broke promises 53 and 68.

**How it showed.** A script of two jobs had ended. It was run again with new stores and a new `--jobs-dir`, but the same ledger. All machines said where the output was written, and then waited in silence. So it was with `--job sst-2` after `--job sst`, in etcd or a bucket.

**Cause.** A machine of a program that finds a job published waits for its saved result, which nobody would put into the new directory. And the key of the second job of `sst` was `sst-2`.

**Fix.** A result is saved before it is published. So a machine that took no part, is not resumed, and finds the job published with no trace of that in its `--jobs-dir`, exits with 2, as it does without one.
Later jobs have the keys `sst.job-2` and so on, and a `--job` of that form is refused.

**Test.** `test_between_jobs.py::test_a_new_jobs_dir_is_refused_on_the_ledger_of_a_finished_program`, and the one after it.

**Review.** A reviewer ran both first cases again, and saw the test of `sst-2` hang on the build before the fix. That build's script was stopped in its second job, with the ledger in a bucket: this one refused it, and the old one then went on from the commit.
A late machine [was refused if the directory had been full](a-late-machine-takes-a-full-jobs-dir-for-a-new-one.md), which was mended.

**Cost.** New keys for later jobs. A machine that comes late is refused if the `--jobs-dir` could not even take an empty file at the job's end.
