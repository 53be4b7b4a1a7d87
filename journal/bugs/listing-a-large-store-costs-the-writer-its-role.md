# Listing a large store in a bucket costs the writer its role

Group: output. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search of output](../reviews/third-search-of-output.md).

**How it showed.** A proxy gave a store's listing one key to a page, at 0.5 s each, to stand for a store of many pages. Three nodes had not published after 110 s.
With 300 tombstones that each had an ETag of their own, as on a server that encrypts, and 40 ms for a read, they took 101 s. No real server was tried.

**Cause.** A listing counted as progress only at its end, so one of over 10 s was a stall, for every successor too. It also read one tombstone for each ETag, one after the other. A writer makes several listings.

**Fix.** Each page and each tombstone counts, and 32 tombstones are read at once. The same trials then ended in 99 s and in 5 s.

**Test.** `StagingOfAStore.SoDoesEachPageOfAListingAndEachTombstoneThatIsRead`

**Review.** A reviewer only read the change, and found no fault.

**Cost.** None. On a server that encrypts, each listing still reads every tombstone.
