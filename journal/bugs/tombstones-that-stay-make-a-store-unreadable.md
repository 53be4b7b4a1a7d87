# Tombstones that a server cannot remove make a store unreadable

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search of output](../reviews/third-search-of-output.md).

**How it showed.** A proxy ignored the conditions of deletes. A third small result to one key, which was 0 or NaN, ended with status 0, and xarray could not decode it.
After a variable had been renamed, the store could not be opened without its consolidated metadata.

**Cause.** There the tombstones stay, on the assumption that no reader looks at them. But xarray leaves out a chunk that holds only fill values, and a reader that lists the store parses every `zarr.json`.

**Fix.** A small result has all its chunks written. The tombstone of an array's metadata that has to stay becomes an empty group. [An array that is added later](a-tombstone-that-stays-blocks-an-added-array.md) can still meet one.

**Test.** `test_publishing.py::test_nor_do_those_that_a_server_cannot_remove`

**Review.** A reviewer only read the change, and found no fault.

**Cost.** On such a server, a store has an empty group for each variable that it once had.
