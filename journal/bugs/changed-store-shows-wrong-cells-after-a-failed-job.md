# A store that `finish` had changed showed wrong cells after a job failed to replace it

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that lends a store in a bucket](finish-that-adds-to-a-store-in-a-bucket.md), which brought it.

**How it showed.** The bucket refused the new root twice, and both jobs exited with 1. xarray then opened the earlier store. The array that `finish` had added had lost its chunks, without an error, or the job's own array had the failed job's cells.

**Cause.** The added chunks were taken for a failed writer's, and deleted under the earlier root. And Zarr drops the seal when it writes a root, so the second writer took the store's keys for `c.0` and wrote over its chunks.

**Fix.** Added chunks [are only buried](tombstones-spoil-an-array-that-finish-adds.md) until the new root is there. A root without a seal says by its consolidated metadata which keys the store has.

**Test.** `test_publishing.py::test_a_changed_store_shows_no_wrong_cells_after_jobs_that_fail_to_replace_it`

**Cost.** None.
