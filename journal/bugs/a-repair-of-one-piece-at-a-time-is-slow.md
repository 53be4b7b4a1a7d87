# A replica that fetches one piece at a time is not repaired within the checker's limit

Group: progress. Kind: failed check. Rank: 3. State: fixed.

**Found by.** The simulator's seed 25038900552 at bad99fff.

**How it showed.** A machine had committed 718 blobs of output alone. A second machine joined, and was still fetching them 18 s later, when the checker expects two replicas. It advanced steadily.

**Cause.** A tenth of the simulator's seeds shrink the window for fetching output to one byte, so that each piece takes a round trip and two calls to the disk. The checker's limit does not grow with the number of pieces.
A real job has a window of 2 to 32 MiB, depending on `--memory`, which is 64 to 1,024 small pieces.

**Fix.** The checker was wrong, and the protocol is unchanged: with one piece in flight, no fixed time is enough for every log.
In those seeds, a log's repair that is past the limit must now advance in every second, by a needed blob that its machine has never had. All other repairs keep the old limit. Seed 45003100992 had the same cause.
A least number of pieces in flight was rejected. It would only undo the simulator's setting, and would let a job with very large pieces exceed its window.

**Test.** `Sliding.SoDoesOneWhosePiecesAreFetchedOneAtATime`. `Sliding.ALongLogOfSmallPiecesSoonGetsItsSecondReplica` is its control, with the real window.

**Cost.** None.
