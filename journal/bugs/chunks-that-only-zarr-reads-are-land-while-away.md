# Local chunks that only Zarr read were land while their folder was away

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [an earlier fix](chunk-out-of-sight-is-land-by-another-route.md), whose page named both cases.

**How it showed.** A folder of chunks was moved away while a block read it, and then back. The job ended with status 0. If a callback was the first to import Zarr, as by `xr.open_zarr`, so it did when the whole store was moved.

**Cause.** Only arrays beneath xarray's objects had a listing, and a worker guarded only a Zarr that was already imported.

**Fix.** The script lists every local array in the job's other input, be that an array or a path. A worker guards Zarr whenever it is imported.
[A store that the job knows nothing of](chunks-of-a-store-that-the-job-does-not-know-are-land.md) is still open.

**Test.** `test_unknown_stores.py::test_a_chunk_that_only_zarr_reads_is_not_the_fill_value_while_it_is_away`

**Cost.** The script walks such folders once more, and keeps the names of the chunks in memory.
