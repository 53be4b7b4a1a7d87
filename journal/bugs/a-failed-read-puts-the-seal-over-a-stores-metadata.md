# A failed read put the seal over a store's metadata

Group: output. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the seventh check of the promises](../reviews/promises-seventh-check.md), by making a launcher's calls to the file system fail, one at a time.

**How it showed.** One read of a draft's `zarr.json` failed with EIO. The census exited with 0, and its Zarr store could not be opened.

**Cause.** The seal is written after the root's text. A text that could not be read counted as empty, so the seal overwrote its first bytes. An earlier read that failed gave a wrong seal, and the next job took the store for an edited one.

**Fix.** `OutputListing::text_of_root` gives nothing after an error, and the store is then not published. A resume writes it again.

**Test.** `test_publishing.py::test_a_failed_read_while_a_store_is_sealed_does_not_spoil_it`

**Cost.** None.

**Review.** Its tests passed five times on two busy cores. By reading, a failed read of a published root makes the store count as not intact, which is the safe side. No other trigger was tried.
