# A machine that resumes late calls an output gone that another has written again and renamed

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [a related fix's](a-renamed-output-is-unknown-to-a-machine-that-waited.md) test, with each sync delayed by 120 ms.

**How it showed.** A script on three nodes renames its first job's output, and is killed in the second job. On the resume a holder writes the output again, renames it, and stays between the two jobs.
The machine that does not hold the result comes only then. After 30 s it exits with 1: "draft.nc is gone, and no machine that holds the result of job 1 has written it again" (promises 55 and 61).

**Cause.** `JobSequence::see_to_outputs` believed only a writer that began after its own first look, since an older entry may be of an earlier launch. And `is_running` asked only about the second job, which was still stopped. Nothing showed that the holder was alive.

**Fix.** A machine that has written an output again shows a sign of life beside that job's leases while it runs the script's code, until it reaches a job that must run. One that sees the sign change goes past the job, as it does if the next is running.
A sign that an earlier launch has left does not change, so an output that was removed after an earlier resume is still called gone.

**Test.** `test_between_jobs.py::test_so_does_one_that_comes_only_after_the_rename`

**Cost.** Four small writes a second on that one machine, and only after it has written an output again.

**Review.** The test fails without the fix. By reading, the sign stops while the writer waits in another finished job, so a machine that is late for all of that wait is still told that the output is gone. Nothing wrong is given then.
