# If a script renames an output that the next job reads, one resuming machine can be refused

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, on two nodes.

**How it showed.** A script renamed its first job's output, on whichever machine came first, and was killed in the job that read it. In four of eight resumes, one machine exited with 2 for "another program, plan, arguments, input", where the other asked for `--unchanged`.

**Cause.** The output is gone from its path, so a holder writes it again, and its script renames it. A machine knows an earlier output by the inode that it saw at that path (`remember_outputs`). One that looks after the rename has seen none, and takes the file for new input.

**Fix.** Before its script goes on, the writer leaves the outputs' inodes in `job-sequence/`. A machine that finds an output gone from its path remembers that inode instead.
The first launch does so too, so that all machines number the outputs alike. An inode only says which input is hashed: whether that is the same is still decided by its contents.

**Test.** `test_between_jobs.py::test_a_machine_knows_an_output_that_another_has_written_again_and_renamed`

**Review.** A reviewer gave two machines disks of their own, so that an input of the second job had, on one, the inode of the other's output. The job was killed and resumed, and gave the right answer.

**Cost.** One small file for each job that has outputs, `inodes`.
