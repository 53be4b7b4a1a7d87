# Removing a large earlier store costs the writer its role

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, in [the third search of output](../reviews/third-search-of-output.md).

**How it showed.** Three nodes replaced a store of 2,000 chunks, on a file system that was made to take 8 ms to delete one. The holders took the role from each other, and published the store three times, in 45 s. Without the delay they did so once, in 3 s.

**Cause.** The writer deletes the earlier store while it has the role, and that did not count as progress. Its successor then had a whole store to delete in its turn.

**Fix.** Each file that is deleted counts. The same trial then published once, in 21 s.

**Test.** `StagingOfAStore.EachFileThatIsRemovedCountsAsProgress`

**Review.** A reviewer only read the change, and found no fault.

**Cost.** None.
