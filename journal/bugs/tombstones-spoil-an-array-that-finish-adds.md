# Tombstones spoiled an array that `finish` added to a store in a bucket

Group: output. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes that [keep tombstones](open-store-in-a-bucket-turns-to-nan.md) and [lend a store in a bucket](finish-that-adds-to-a-store-in-a-bucket.md), which together brought it.

**How it showed.** A `finish` created an array with Zarr and filled it cell by cell. The third and fifth runs failed with "Zstd decompression error".

**Cause.** The key `mine/c/0` was taken for a chunk of the kind `0`, so its tombstone stayed. The next `finish` made an array with that very key, and Zarr read the tombstone to change one cell.

**Fix.** No job writes keys with such slashes, so they take no turns. They are buried with the earlier arrays' metadata, and removed once the new root is there.

**Test.** `test_publishing.py::test_an_array_that_finish_adds_in_a_bucket_meets_no_tombstones`

**Review.** A reviewer ran it with a server that ignores the conditions of deletes, where [it still fails](a-tombstone-that-stays-blocks-an-added-array.md).

**Cost.** A reader that has such an array open across a replacement gets fill values or the next `finish`'s cells, as in a folder.
The tombstones still stay if the server ignores the condition of a delete, or if `finish` gives its array keys like ours.
