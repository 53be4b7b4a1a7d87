# A remote chunk that Zarr itself read was land, or another version, if it was back before the last check

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** The developer of the fix for [passing 404s](brief-404s-become-land-in-a-large-web-store.md), by reading.

**How it showed.** An array was read through fsspec or obstore. The server had no chunk, or another, while it was read, and the old one afterwards. The job ended with status 0.

**Cause.** Only the array's metadata was compared after a read. Its chunks were compared in the job's last step, and an ETag or a web server's date can come back.

**Fix.** The reading process notes each key that Zarr fetches, and its version just afterwards. The worker compares those with the job's listing before it uses the cells. A listing counts only if it has the array's metadata.

**Test.** `test_remote.py::test_a_chunk_that_is_back_before_the_last_check_is_not_taken_for_data`

**Cost.** One more request for each one that fetches a chunk through fsspec or obstore. The script keeps the listing in memory.
