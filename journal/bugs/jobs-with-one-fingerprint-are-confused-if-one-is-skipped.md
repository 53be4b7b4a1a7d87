# A resume confuses two jobs with one fingerprint if the program skips the first

Group: identity. Kind: wrong answer. Rank: 3. State: open.

**Found by.** Listing the exceptions to the promises.

**How it showed.** A loop writes an undeclared file for each job, whose callbacks read it. If a resume with `--unchanged` skips the first job without making it, the second is given its result. So it is with values that callbacks in C++ capture, and on separate machines with a variable of the environment or, unless Slurm runs them, the working directory.

**Cause.** A program that skips a job without making it looks exactly like one that comes to that job again.

**Attempts.** [The folder, the environment and the place of an input now count](a-job-gets-the-result-of-a-skipped-one.md) where they can. On separate machines they [refused sound jobs](the-first-fixes-of-pools-and-resumes-had-faults.md). The rest would take a watcher.

**To avoid it.** Make each `Job` before skipping it, or tell them apart with `add_to_fingerprint`.

**Test.** `test_resuming_series.py::test_nor_is_a_job_given_the_result_of_a_skipped_one_with_the_same_fingerprint`, which is expected to fail.
