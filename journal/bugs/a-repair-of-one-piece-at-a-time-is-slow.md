# A replica that fetches one piece at a time is not repaired within the checker's limit

Group: progress. Kind: failed check. Rank: 3. State: open.

**Found by.** The simulator's seed 25038900552 at bad99fff.

**How it showed.** A machine had committed 718 blobs of output alone. A second machine joined, and was still fetching them 18 s later, when the checker expects two replicas. It advanced steadily.

**Cause.** A tenth of the simulator's seeds shrink the window for fetching output to one byte, so that each piece takes a round trip and two calls to the disk. The checker's limit does not grow with the number of pieces.
A real job always has a window of 32 MiB, or up to 1,024 pieces, and no option changes it.

**Attempts.** None was built. A least number of pieces in flight would only undo the simulator's setting, and would let a job with very large pieces exceed its window.

**To avoid it.** Nothing is needed.

**Test.** `Sliding.SoDoesOneWhosePiecesAreFetchedOneAtATime`, which is expected to fail. `Sliding.ALongLogOfSmallPiecesSoonGetsItsSecondReplica` is its control, with the real window.
