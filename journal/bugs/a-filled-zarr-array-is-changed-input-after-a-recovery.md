# A Zarr array that the job filled was taken for changed input after a recovery

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for writable arrays](an-array-that-is-open-for-writing-can-change-after-loading.md). It is older than that fix.

**How it showed.** A callback of a re-readable job handed a Zarr array to a function that wrote to it. A worker was killed before the first commit, and the job ended in "an input file has changed". Without the kill it finished.

**Cause.** An array that is handed on counts as input, and the engine compared that whenever a worker had loaded its blocks.

**Fix.** An array that is open for writing, and that `load` neither reaches nor declares, is left to the workers, which compare the chunks that Zarr reads and pass over those that the job writes. [A memory map](a-filled-array-is-changed-input-after-a-recovery.md) cannot be.

**Test.** `test_changed_input.py::test_a_job_may_fill_scratch_and_read_it_through_a_death`; `test_changed_input.py::test_a_writable_array_that_only_load_reads_is_input_too`

**Review.** A reviewer killed a worker of a job that had read its array and then overwritten it. That was refused before this fix, and [gave a wrong sum](a-recovery-reads-what-the-job-has-overwritten.md) with it, which is mended.

**Cost.** None. As before, a job with windows or a `job.read` has such an array compared as a whole, with or without a failure, and needs `job.leave_out_of_fingerprint`. So does a resume.
