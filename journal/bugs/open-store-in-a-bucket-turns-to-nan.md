# xarray reads fill values from a store in a bucket that was replaced after it was opened

Group: output. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients by reading, and a reviewer of the fixes of output by trying it.

**How it showed.** `xr.open_zarr` was called, a job replaced the store, and `.values` then had cells of neither store, with no error. `bw.open` and the lazy results of the library raise an error.

**Cause.** The new chunks have [other keys](../seals.md#buckets), and Zarr takes a missing chunk for one that was never written.

**Fix.** The tombstones of the earlier chunks stay, so such a reader fails to decode them. The next store takes their keys, and removes those that it does not need.

**Test.** `test_publishing.py::test_xarray_reads_no_fill_values_from_a_store_that_has_been_replaced`

**Review.** Zarr, xarray, `bw.open` and a job gave the right cells from a store with tombstones, and an append worked. A copy by `aws s3 sync` could be read, and replaced once it was in a bucket again. Without consolidated metadata, Zarr warns of the folder of an array that is gone. Tombstones [spoiled an array that `finish` added](tombstones-spoil-an-array-that-finish-adds.md), which was mended.

**Cost.** A store that has replaced another has an object of 52 bytes for each of that one's chunks. A reader that stays open across two replacements sees the latest store's chunks, as it would in a folder.
