# A failed read during a compaction dropped a live blob

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of durability, by reading.

**How it showed.** A store whose reads failed while it compacted its packs deleted them with their live blobs, and told nobody.

**Cause.** A failed read was taken for damage, as in [passing-read-error-pauses-the-job-for-good](passing-read-error-pauses-the-job-for-good.md).

**Fix.** The compaction is given up. A blob that is really damaged fails the next sync, so that the node verifies what it holds.

**Test.** `FailedSync.AFailedReadDuringCompactionLosesNothing`

**Cost.** None beyond that of the other page.
