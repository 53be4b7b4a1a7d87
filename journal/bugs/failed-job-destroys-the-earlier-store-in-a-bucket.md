# A job that failed left neither the old store nor the new in a bucket

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The bucket refused writes midway. Neither store could be opened, and a new run was refused.

**Cause.** The writer destroyed the earlier store first, and its claim outlived it.

**Fix.** The new chunks have [other keys](../seals.md#buckets), and the root is switched last. A claim holds only while its attempt is there.

**Test.** `test_publishing.py::test_the_earlier_store_outlasts_a_job_that_the_bucket_refuses`. The reviewer's reproducer waits for keys that begin with `c`, and so no longer fires. A copy that takes any chunk's key does, and passes.

**Review.** A reviewer found the copy as strict as the reproducer, and replaced stores three times each whose variables are named like chunks (`0`, `c0`, `c.1`): all read back right. But [a store that xarray has open](open-store-in-a-bucket-turns-to-nan.md) does not.

**Cost.** Every second store has Zarr's `v2` keys, and the bucket holds both stores for a while.
