# A script that never makes its finished job again is refused, if no later job had begun

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, on local machines and on nodes.

**How it showed.** A script runs its first job only if that job's output is absent. It was killed between that job and the next. The resume exited with 2, for "another program, plan, arguments" or input. Nothing was damaged.

**Cause.** A skip is known by a later job's fingerprint, and there is none yet. So the second job comes as the first that the program has made, just as a changed first job would, which must be refused.

**Attempts.** It was built, for local machines, that a job with another fingerprint counts as a new one if it stands in the place of the latest, and that one was delivered. The test passed.
But a resume of a script whose first job had been edited was then no longer refused: it replaced that job's output, and exited with 0. That breaks promise 92, so it was taken out. The launcher sees the same in both cases: one finished job, and a first launch with another fingerprint.
Only the place in the script at which each job was made could tell them apart, and not always. A loop makes all of its jobs in one place. And a first job that has been edited and moved would run as a new one, where promise 92 has it refused.

**Fix.** The refusal stays, and is no bug: the two cases cannot be told apart, and all that was saved is kept. It now names the remedy.

**The remedy.** Make the `Job` before skipping it. Or start the script in a new directory, where it skips the same job and loses nothing.

**Test.** `test_between_jobs.py::test_a_script_may_skip_its_finished_job_although_no_later_one_had_begun` and the one after it, which shows the remedy.

**Cost.** None.
