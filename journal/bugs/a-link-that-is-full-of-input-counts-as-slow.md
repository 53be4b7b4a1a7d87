# A healthy machine whose link is full of input may be evicted as slow

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** [A census of 32 years](../32-years-at-full-size.md), as exception E31 (promises 48 and 176).

**How it showed.** Four healthy machines were rated at 3 to 5 MB/s and evicted. All joined again within 17 s.

**Cause.** The check of a link counts only the bytes of the job's own messages. The input that arrives over the same link leaves little for those.

**Attempts.** None was built. Counting all input would hide a link that really is slow whenever the input is on a local disk, and the node does not know which input crosses that link.

**To avoid it.** Nothing is needed for a right answer. It can cost time.

**Test.** `KnownIssue.ALinkThatIsFullOfInputIsNotSlow`, which is expected to fail. It gives the real checks and their judge the rates of that run, and has no real link.
