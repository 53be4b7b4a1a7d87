# A resumed script takes an output on another machine's disk for gone

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** The reviewer who checked the promises, by stopping and resuming scripts whose machines each write to a disk of their own. [The check of a finished job's outputs](resume-between-jobs-reads-another-runs-output.md) brought it.

**How it showed.** The first job's output lay on the disk of its only live holder. All machines were stopped before the second job was published, and resumed. That holder went on to the second job, and waited for the others without end.
They had exited with status 1 after 30 s: "is gone, and no machine that holds the result of job 1 has written it again". A machine that is resumed alone after the script has ended says the same, and advises `--from-start`.

**Cause.** By reading: in `JobSequence::see_to_outputs`, a machine that sees the output goes on without telling anyone. One that does not see it takes it for gone, unless the latest job is running or has a leader.

**Fix.** Each machine notes in the shared directory whether it could see a job's outputs once they were published. One that could not, and holds no result, follows the program to the next job, as it did the first time.
One that has no note, since it was killed first or is new, waits 30 s for a holder to write them, and then follows with a warning.

**Test.** `test_between_jobs.py::test_a_resume_does_not_take_an_output_on_another_machines_disk_for_gone`

**Review.** A reviewer removed the first job's output from a disk that three stopped machines shared. The resume wrote it again, and went on from the commit. The test fails without the fix.

**Cost.** A small file for each machine and each job with outputs.
