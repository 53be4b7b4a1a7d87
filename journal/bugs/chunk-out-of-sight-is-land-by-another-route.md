# A chunk that was out of sight was still land, if Zarr read it or the array was not declared

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fix for [lost mounts](machine-that-loses-its-mount-reports-land.md), by moving a store away while one block read it.

**How it showed.** The job ended with status 0, and that block's cells were NaN. That was so for a local `zarr.Array`, for `.values` of xarray in a callback, locally and on the web,
and for `block.read` of a variable of xarray that was not named as `rereadable`.

**Cause.** Only the engine's own reader asked the job's listing, and only declared arrays had one. Moving a folder changes no stamp of the files in it, so the last check passed.

**Fix.** The engine lists every Zarr array that it may read for a job. In a worker, a chunk that Zarr does not find is an error if that listing has it, or if the metadata of its local array is out of sight too.

**Test.** `test_unknown_stores.py::test_a_chunk_that_is_out_of_sight_is_not_the_fill_value_by_any_route`, `test_unknown_stores.py::test_a_chunk_that_was_never_written_is_the_fill_value_for_zarr_itself`

**Review.** A reviewer moved only a folder of chunks, and imported Zarr late. [Both gave land](chunks-that-only-zarr-reads-are-land-while-away.md), and [another version of a remote chunk](values-of-declared-remote-input-are-of-another-version.md) was taken too.

**Cost.** An undeclared array is listed twice. Zarr looks twice for an absent local chunk, and reads its array's metadata between. A sparse local store with only consolidated metadata is refused.
