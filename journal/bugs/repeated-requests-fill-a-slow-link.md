# Repeated requests for a replica filled a slow link, and commits stopped

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of a job's record under faults (promises 33 and 48). 66255f74 has the bug too.

**How it showed.** Two machines with states of 3 MB, on links of 1 Mbit/s, made one commit in 200 s where seven would fit. Each sent 23 MB for it.

**Cause.** Only a whole blob counted as an answer, and the timeout assumed at least 4 MB/s. The source queued another copy of the blob for each repeated request, so the link carried little but copies of what had already arrived.

**Fix.** A request is not repeated while bytes keep coming from all of its sources. And a node does not queue a blob that is still queued for the same peer.
Both are needed, since a request may itself wait behind the asker's own blob, and then nothing comes from the source.
In one run of the same trial, the job then committed after 55, 104, 159 and 189 s, and the machines received 15 and 21 MB. Five requests were still repeated. We did not find out why it makes fewer than seven commits.

**Test.** `tests/unit/slow_link_test.cpp`

**Review.** The first fix waited for as long as the present source was sending. An independent check showed that a recovery then clung to a holder with 500 kbit/s for over 45 s, although the other holder was fast.
`SlowLink.ASourceThatTricklesDoesNotKeepAnotherFromBeingAsked` covers that.

**Cost.** A request that was lost is repeated later if its source is sending other large blobs meanwhile. A node keeps the hashes of the blobs in its queues.
