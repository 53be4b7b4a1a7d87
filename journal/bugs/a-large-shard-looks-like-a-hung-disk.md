# A sound disk that needed over 30 s to read one shard counted as hung

Group: commits. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer, with reads slowed to 1 MB/s and shards of 58 MB. At 200 MB/s it takes a shard of 6 GB and a cold cache.

**How it showed.** Two nodes were resumed with both stores whole. The job paused for blocks with "no live copy", against promise 56, and advised `blockwork restart`, which dropped the commit.

**Cause.** A shard was verified by one call of `Store::lacking`, which reads every blob. `WatchedStore` saw no answer for 30 s, and the node then reported no replicas.

**Fix.** A shard is verified in batches of about 8 MB, and each answer is a sign of life. They are queued together, so the order of the store's calls is as it was.

**Test.** `Story.ADiskThatReadsALargeShardIsNotTakenToHang` in `tests/simulation/stories/replica_manager_test.cpp`

**Review.** A reviewer read the change, and ran the first case again. The job resumed after 134 s of reading, with no pause.

**Cost.** The store looks at the status of its packs once for each batch. A disk must still read a batch, or one larger state, in 30 s.
