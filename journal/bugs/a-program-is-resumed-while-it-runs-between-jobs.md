# A program could be resumed while it ran between two of its jobs

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, by reading.

**How it showed.** `blockwork resume` started a second copy of a script on local machines that was busy with its own code. Both ran its later jobs and its end.

**Cause.** Only a running job held a lock.

**Fix.** Once a job is done, the program holds a lock in its directory until it exits, or until a job fails or is stopped. A resume is refused meanwhile.

**Test.** `test_between_jobs.py::test_a_program_is_not_resumed_while_it_runs_between_two_jobs`

**Review.** A reviewer gave jobs temporary directories on a FUSE mount, [which could no longer be removed](program-lock-keeps-a-directory-from-being-removed.md). That was mended.

**Cost.** A new file, `program-lock`. A file system without locks has no such protection.
