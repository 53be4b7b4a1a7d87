# A machine takes its own copy for a change, if that was staged after another machine had started

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix by which machines share their notes](a-finished-jobs-notes-were-known-to-one-machine.md), which brought it.

**How it showed.** Two nodes had their own disks under one path. The second was given its files after the first had started, and they were over 1 MB, or had other bytes. Resumed alone, it refused the finished job for a file that only the first had read.
The first gave the answer. So did both together, while a later job was still to run.

**Cause.** Another machine's note counts for any file that was touched after that machine's launch.

**Attempts.** Equal copies now pass, since [each worker hashes up to 256 MB of large files](a-report-about-own-copies-stops-a-sound-job.md). That leaves larger ones, and those with other bytes.
For them we counted another's note only from the job's end. The test then passed, but so did a shared folder of corrected files that was made while the job ran and swapped in after it: the old answer came with status 0. That was undone.
The resumed machine finds the same files with the same times in both cases. Nor would it help to note at the job's end how it sees the others' files, since a shared file that was edited before it joined looks like its own copy then too.
The fix that brought this stays, since the old bug was a wrong answer.

**Fix.** [Saved work now belongs to one launch](../launches.md): machines no longer compare the files that callbacks read. A late machine of the launch takes part, and one of a later launch needs `--unchanged`.

**Test.** `test_identity.py::test_a_machine_whose_program_is_slow_to_come_to_the_job_is_of_its_launch`.

**Cost.** None.
