# A new fleet gave up a lasting copy that it was still downloading

Group: commits. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the promises on real processes.

**How it showed.** Three new machines each had to fetch 60 MB at 16 Mbit/s. The job paused while the bytes were arriving, and then went back to its input.

**Cause.** The client repeated the slow download as a straggler, each time from its first byte, and gave up after 10 s of that. And a read below 1 MB/s would have counted as missing in any case.

**Fix.** A download that cannot be resumed is treated as an upload is: a repeat must be worth the bytes that it throws away. A retrieval from a bucket does not count as stalled while bytes arrive.

**Test.** `Objects.NorIsADownloadThatCouldNotBeResumed`

**Cost.** None.
