# A late copy made a new store in a bucket unreadable

Group: output. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A request that had timed out put the closing note over the new root.

**Cause.** The note's source stayed until the very end.

**Fix.** The root is never closed, and a tombstone's source is deleted before any new metadata is copied.

**Test.** `test_publishing.py::test_no_request_that_arrives_late_harms_its_own_store`

**Review.** A reviewer read the change, and sent no late request. Tombstones that a server cannot remove [made a store unreadable](tombstones-that-stay-make-a-store-unreadable.md).

**Cost.** None.
