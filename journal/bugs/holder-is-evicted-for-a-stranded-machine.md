# The last holder was evicted again and again for a machine that could not reach it

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A developer of the work that is not in the product.

**How it showed.** In the simulator, all blocks were on m2, half of their states only on m1, and a lasting partition lay between them. m1 was evicted every 8 s for as long as the run lasted. It was found in [the work that is not in the product](../not-in-the-product.md). The seed of that run, 73011577, takes another course here, and passes even without the fix.

**Cause.** Of the two ends of a broken link, the one that had met more partitions was evicted. That one had no blocks, so its eviction moved nothing.

**Fix.** A machine that is restoring a shard, and has been partitioned from all of its holders, is evicted first.

**Test.** `LinkMonitor.AMachineThatReachesNoHolderGoesBeforeOneWithAWorseHistory`

**Cost.** None.
