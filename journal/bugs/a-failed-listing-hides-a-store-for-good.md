# A failed listing at a node's start hid its store for good

Group: commits. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the seventh check of the promises](../reviews/promises-seventh-check.md), with calls to the file system that failed at random for a while.

**How it showed.** Both holders of a shard were restarted, and on each the listing of the store failed with EIO. The job paused, and was still paused two minutes after the errors had ended (promises 53 and 57).

**Cause.** A store was listed only once, as its node started, and a listing that failed counted as empty. So did a pack whose status could not be read.

**Fix.** After such an error, the store is listed again whenever it seems to lack a blob, as [a pack that could not be read](passing-read-error-pauses-the-job-for-good.md) is scanned again.

**Test.** `PackSet.FindsAPackThatAnErrorHadHiddenAtItsStart`

**Cost.** None while the disk works.

**Review.** The test fails if the second listing is taken out. Two real nodes were killed after a commit, and restarted with listings that failed for ten seconds.
Before the fix, the job was still paused 30 s after the errors had ended. After it, the job had ended with the right answer within 8 s.
