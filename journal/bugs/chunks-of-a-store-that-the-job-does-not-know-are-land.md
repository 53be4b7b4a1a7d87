# Chunks that are away are land, in a store that only a callback names

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for input, by moving a folder of chunks away and back.

**How it showed.** A callback opened a local store that was not declared as `rereadable`, and read it while the folder was away. The job ended with status 0.

**Cause.** No listing was made before the job began, and the store then looks like a valid one with unwritten chunks.

**Attempts.** [Stores that the job knows of](chunks-that-only-zarr-reads-are-land-while-away.md) are listed, and a store that is away as a whole is noticed.
A worker now also asks again about such chunks after each callback, at the cost of a `stat` each, and fails the job if one has appeared that is older than the job. That mends the case that was found, the `unknown` one of `test_a_chunk_that_only_zarr_reads_is_not_the_fill_value_while_it_is_away`.
It misses a chunk that stays away until the worker's last callback has ended. If it was away before the job too, no fix is possible, since the store is then byte for byte a valid sparse one.
The same holds if it went away before a callback first opened the store, since the job learns only then that there is one.
[A remote store](a-remote-store-that-only-a-callback-opens-is-not-watched.md) is now asked about in the same way, and has the same limit. It is watched only if the callbacks, or [a package that they name](a-remote-store-that-a-package-opens-is-not-watched.md), name Zarr or a function that opens a Dataset.
So one can change unseen that a package has another open, or that is opened by a package's function which is itself the callback or is kept in a container. To follow all imports would take in nearly every job. Left to try: give every Python job the step that compares, which changes the rounds of all of them.

**Fix.** A callback's read of a store that is neither input nor scratch is refused; see [the design](../declared-input.md). A declared store whose chunks are away before the job begins is byte for byte a valid sparse one, so that is no bug.

**Test.** `test_unknown_stores.py::test_a_store_that_only_a_callback_opens_is_refused_until_it_is_declared` and `test_unknown_stores.py::test_a_remote_store_that_only_a_callback_opens_is_refused`

**Review.** A reviewer had three workers fill a sparse store, while each also read the whole of it. That was not refused.
