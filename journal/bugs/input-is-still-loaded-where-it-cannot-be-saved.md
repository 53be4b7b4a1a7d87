# Input that is not re-readable is still loaded where it cannot be saved

Group: commits. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of [the wait for a second store](job-that-starts-alone-does-not-save-its-input.md).

**How it showed.** A job of two machines was stopped, and only one was given `resume --from-start`. It ran rounds with no commit, against promise 29. Another job loaded its input although one of its two disks had been full from the start.
Such a job says that it is not saving, and would load the input again if it lost its workers. No wrong answer was seen.

**Cause.** The job waits only before its first placement of blocks. And a disk is taken to work until a write to it has failed.

**Attempts.** The wait was extended to every request to start over. The first test below then passed, and so did 3,000 seeds. It was taken out, since `blockwork restart` makes the same request,
and must load the input again "on the machines that are left" (promise 58), which may be one. The record would have to say which of the two was asked for.

Nothing was built for the full disk. A node could probe its disk as it starts, and say in its heartbeat when that has passed.

**To avoid it.** Give `--from-start` on two machines within 10 s, and keep the input until `blockwork status` shows a committed round.

**Test.** `test_node.py::test_nor_does_one_that_starts_the_job_again_alone` and `test_disks.py::test_a_disk_that_is_full_from_the_start_is_no_second_store_for_the_input`, which are expected to fail.

**Cost.** None.
