# Input that is not re-readable was still loaded where it could not be saved

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the wait for a second store](job-that-starts-alone-does-not-save-its-input.md).

**How it showed.** A job of two machines was stopped, and only one was given `resume --from-start`. It ran rounds with no commit, against promise 29. Another job loaded its input although one of its two disks had been full from the start.
Such a job says that it is not saving, and would load the input again if it lost its workers. No wrong answer was seen.

**Cause.** The job waited only before its first placement of blocks. And a disk was taken to work until a write to it had failed.

**Fix.** The record says who has asked to start over. A launcher's request waits for two stores, as a first start does. That covers `--from-start`, and the resume of a job that failed with no commit. `blockwork restart` still acts at once, "on the machines that are left" (promise 58).
In a job that waits so, each node probes its disk as it starts, with a small write, a sync and a read. Only a store that has passed counts.
A job that was stopped before its first commit has nothing to drop, and goes on as [a lone survivor](a-lone-survivor-runs-on-input-with-no-second-copy.md) does.

**Test.** `test_node.py::test_nor_does_one_that_starts_the_job_again_alone`, `test_disks.py::test_a_disk_that_is_full_from_the_start_is_no_second_store_for_the_input`, and `MembershipPolicy.StartsOverAsANewJobOnlyWithTwoStoresThatHaveBeenTried`.

**Review.** A reviewer gave `resume --from-start` on the only machine left of two. The job paused and said why, and `blockwork restart` was refused with the remedy.
Job directories of 5b6c6f27 and c3405da, each with a commit, were refused by this build, and left as they were. The builds that had begun them then finished them rightly. Status read the record of the first.

**Cost.** Such a job begins one sync later, and no longer starts over on one machine of several. The heartbeat has one more field. The record's `start_over` has a third value, in the same byte, so earlier records read as they did.
