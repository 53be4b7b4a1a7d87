# A machine that resumes late calls an output gone that another has written again and renamed

Group: scripts. Kind: broken promise. Rank: 3. State: open.

**Found by.** A reviewer of [a related fix's](a-renamed-output-is-unknown-to-a-machine-that-waited.md) test, with each sync delayed by 120 ms.

**How it showed.** A script on three nodes renames its first job's output, and is killed in the second job. On the resume a holder writes the output again, renames it, and stays between the two jobs.
The machine that does not hold the result comes only then. After 30 s it exits with 1: "draft.nc is gone, and no machine that holds the result of job 1 has written it again" (promises 55 and 61).

**Cause.** `JobSequence::see_to_outputs` believes only a writer that began after its own first look, since an older entry may be of an earlier launch. And `is_running` asks only about the second job, which is still stopped. Nothing shows that the holder is alive.

**Attempts.** None was built. Believing an older entry would let a machine go on without an output that was removed after an earlier resume.
What is left to try is for the writer to renew a lease until it reaches the next job, as [slow code between jobs](slow-code-between-jobs-leaves-the-next-to-one-machine.md) needs too.

**To avoid it.** Resume that machine again once the next job runs, or write the output under its final name.

**Test.** `test_resuming_scripts.py::test_so_does_one_that_comes_only_after_the_rename`, which is expected to fail. It has to sit out those 30 s.

**Cost.** None.
