# A chunk that the job had deleted was taken for changed input

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The author of [the fix for arrays that a job fills](an-array-that-another-host-fills-is-not-watched.md). It is older than that fix.

**How it showed.** A callback set a chunk of a local Zarr array to the fill value, and a later one read the array. The job ended in "c/0: changed while it was being read".

**Cause.** Zarr deletes such a chunk. A worker refuses any chunk that was there at the launch and is now absent, since [it may be out of sight](chunks-that-only-zarr-reads-are-land-while-away.md).

**Fix.** The workers of a host share a log of what they have had Zarr delete, and later steps pass over that. The same step or an earlier one does not, since it may be running again after a failure. [Separate machines do not](a-chunk-that-another-host-deletes-is-taken-for-a-change.md).

**Test.** `test_changed_input.py::test_a_job_may_fill_scratch_and_read_it_through_a_death`

**Review.** A reviewer had four workers of one host clear every other chunk, and all read the array in a later step. The sum was right.

**Cost.** A host keeps the path of each chunk that is set to the fill value, until the job ends.
