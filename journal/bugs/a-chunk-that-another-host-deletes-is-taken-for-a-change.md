# A chunk that another host has deleted is taken for changed input

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The author of [the fix for one host](a-chunk-that-the-job-deletes-is-taken-for-a-change.md), as its limit.

**How it showed.** Each of two separate machines set a chunk of a Zarr array to the fill value, and both then read the array. The job ended in "changed while it was being read".

**Cause.** Zarr deletes such a chunk. The reader knows that it was there at the launch, and cannot tell that from a chunk that is out of sight. Nor can any worker if the job deletes it by other means than Zarr.

**Attempts.** The workers of one host now share what they delete. Hosts tell each other what they wrote only in the last step. To put off the refusal until then was rejected: land would be committed meanwhile, and a resume with the chunk back in sight would keep it.

**Fix.** An array that callbacks both write and read is scratch, and is named in `leave_out_of_fingerprint`. It is then not compared, on any host. Without that word the job is refused, with that remedy, which is no bug; see [the design](../declared-input.md).

**Test.** `test_scratch_on_nodes.py::test_or_set_a_chunk_of_it_to_the_fill_value`
