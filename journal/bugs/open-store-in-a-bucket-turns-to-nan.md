# xarray reads fill values from a store in a bucket that was replaced after it was opened

Group: output. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A tester of the clients by reading, and a tester of the fixes of output by trying it.

**How it showed.** `xr.open_zarr` was called, a job replaced the store, and `.values` then had cells of neither store, with no error. `bw.open` and the lazy results of the library raise an error.

**Cause.** The new chunks have [other keys](../seals.md#buckets), and Zarr takes a missing chunk for one that was never written.

**Attempts.** None was built. If the tombstones stayed, such a reader would fail to decode them, but every store would have twice the objects for good. With the same keys it would quietly get the later job's cells, as it does in a folder, and a failed job would destroy the earlier store.

**To avoid it.** Open the store again after a job has written it, or use `bw.open`.

**Test.** `test_publishing.py::test_xarray_reads_no_fill_values_from_a_store_that_has_been_replaced`

**Cost.** None.
