# After a recovery, a step read the cells that a later step had written

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for arrays that a job fills](a-filled-zarr-array-is-changed-input-after-a-recovery.md), which caused it.

**How it showed.** A re-readable job summed a writable Zarr array, and then overwrote it. A worker was killed before the first commit, and the sum was 14 and not 2, with status 0. Before that fix the job was refused.

**Cause.** Such an array was no longer compared when blocks were loaded again, and the workers excuse every chunk that the job writes.

**Fix.** A worker that begins to load notes which chunks differ from those of the launch. It refuses to read one of those until it has been written again. So a job that only fills the array still outlives the failure.
A rollback to a commit loads nothing, and never was compared. [Callbacks may run again](../../docs/promises.md), so a job must not overwrite what it still may need.

**Test.** `test_changed_input.py::test_what_a_job_wrote_before_a_failure_is_not_read_in_an_earlier_step`

**Review.** A reviewer filled each chunk in two steps, with a slow loader, with a limit on memory, and with a worker killed in between. All three jobs were right.

**Cost.** A `stat` of each chunk of such an array, in the script and in each worker as it loads. As before that fix, a job is refused that reads a chunk which was filled before the reader began to load, and Zarr reads each chunk that it writes in part.
