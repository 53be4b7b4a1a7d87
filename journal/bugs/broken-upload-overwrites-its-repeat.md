# Half of an upload could land on top of its repeat

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A developer of the work that is not in the product.

**How it showed.** With 63 workers sending ranges of 8 MB to one server, the job failed with a damaged piece. It was found in [the work that is not in the product](../not-in-the-product.md).

**Cause.** A worker took its own upload for a straggler, and began it again. The server keeps as much of a broken upload as it has got unless it is given a hash, and only bodies of up to 1 MB had one.

**Fix.** Larger uploads carry their MD5, and an upload pays for a repeat by its size.

**Test.** `Objects.AnUploadThatBreaksOffLeavesTheObjectAsItWas` and `Objects.ALargeUploadIsNotBegunAgainBecauseItIsSlowerThanItsPeers`

**Cost.** One pass of MD5 over each large upload. A large upload that has stalled is begun again only after 10 s or more.
