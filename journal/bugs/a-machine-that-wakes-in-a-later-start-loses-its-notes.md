# A machine that woke in a later start's first job lost its notes of that work

Group: scripts. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [a related fix](a-stalled-writer-of-a-dropped-start-replaces-the-output.md). It broke promises 6 and 92.

**How it showed.** Under `--jobs-dir`, a machine was paused in the first job while the other was given `--from-start`. It woke, joined the job again, and worked on. Both were killed, and a file that both had read was changed.
A plain resume of the first machine alone went on from the commit with the new file, and exited with 0.

**Cause.** The first job has one ledger in all starts, so the machine was let in. But its store still had the number of the old start, so the resume dropped its notes.

**Fix.** A launcher asks whether its start has been dropped whenever it sees a new epoch, and then exits with 1, as it already did at the end of that job.

**Test.** `test_from_start.py::test_a_machine_that_wakes_in_the_first_job_of_a_later_start_leaves_it`

**Cost.** One look into `--jobs-dir` for each epoch. Such a machine no longer helps with the first job until it is resumed.
