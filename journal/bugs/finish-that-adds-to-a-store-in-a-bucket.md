# A job whose `finish` adds to its output in a bucket cannot run twice

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes of output, as a sibling of [the same in a folder](finish-that-adds-to-the-output-fails-the-job.md).

**How it showed.** `finish` set an attribute of the job's Zarr store. The second run was refused with status 2. By reading, a second holder refuses it too. Nothing is lost.

**Cause.** The change breaks the seal, and only an output in a file system is sealed again.

**Fix.** An output in a bucket is [lent to `finish`](../seals.md#finish) too, by a marker beside it. If it has changed, the next writer has the server copy it to `displaced-*` before it touches it.
Such a store may have keys of both kinds, so the new chunks are placed only once the switch has begun.

**Test.** `test_publishing.py::test_so_can_one_that_writes_to_a_bucket`, and the two after it

**Review.** A reviewer had `finish` add an array, and the bucket refuse the next root. [Later runs failed](tombstones-spoil-an-array-that-finish-adds.md), and [the earlier store showed wrong cells](changed-store-shows-wrong-cells-after-a-failed-job.md). Both were mended.

**Cost.** Two small writes and a listing for each output of a job with a `finish`, and one more read for each look at an output. While a changed store is replaced, only its copy can be read.
A resume of such a job that has already ended well has no staged pieces left from which to write the store again.
