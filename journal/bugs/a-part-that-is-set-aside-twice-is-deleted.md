# A damaged replica that had been made again was deleted when it was set aside a second time

Group: commits. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** The simulator's seed 45957800464 (promise 255).

**How it showed.** A job lost a shard, and went back to its input. Its next commit had the very same shard, and was set aside in turn while its holders were stalled. One of them woke, and deleted its whole replica.

**Cause.** It still believed, from the first commit, that it lacked that shard's manifest, and so kept none of its blobs.

**Fix.** A node looks at such a part again at once if two commits that are set aside name it.

**Test.** That seed, in `Story.SeedsWithDiskTroubleCongestionOrReservesPass`. It has no scripted story.

**Cost.** None is known.
