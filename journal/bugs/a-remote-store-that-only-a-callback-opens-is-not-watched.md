# A remote store that only a callback opened could change or lose chunks

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for input.

**How it showed.** Callbacks opened a Zarr store on a web server or in a bucket, and read it in two rounds. When it was rewritten in between, the job gave old and new cells with status 0. When chunks were away for a while, or all were removed, it gave land.

**Cause.** The job knew only the remote arrays that the script had opened, and workers guarded only Zarr's local store.

**Fix.** A worker asks for the version of each such chunk before Zarr fetches it, and again in the last step (`_remote_chunks.py`). Two versions refuse the job, unless it has written that chunk through Zarr. An absent chunk is a version too.
The versions are saved with the blocks' states, so they outlive a host and count on a resume, unless that has `--unchanged`. Metadata must only stay there, so a store may grow.
[Some changes](chunks-of-a-store-that-the-job-does-not-know-are-land.md) stay unseen.

**Test.** `test_unknown_stores.py::test_a_remote_store_that_only_a_callback_opens_is_refused`; `test_object_stores.py::test_a_store_that_only_callbacks_open_may_change_only_if_they_fill_it`

**Review.** The new guard at first hid that of local stores if a callback was the first to import Zarr, since `when_imported` served only its latest caller. It now serves all (`test_unknown_stores.py::test_a_chunk_that_only_zarr_reads_is_not_the_fill_value_while_it_is_away`).
A second reviewer found that it [refused growing stores, and some servers](a-remote-store-that-grows-under-a-callback-is-refused.md). Digests have since taken the place of versions, and [metadata is compared](the-metadata-of-a-callbacks-remote-store-is-not-compared.md).

**Cost.** Four more merges and a condition for a job whose callbacks name Zarr or a function that opens a Dataset, since a URL can be made anywhere. Two more requests for each remote chunk that they read, and [its digest](a-remote-store-that-grows-under-a-callback-is-refused.md).
A job is refused that reads a remote chunk, and then writes it by other means than Zarr.
