# The result's second holder asks only the maker for a piece that the maker has lost

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** A million new seeds of the simulator, in seed 30163651 (promise 32).

**How it showed.** Of three machines, m2 had its store wiped and m0 died. They were the two holders of a shard of the commit. The job ended with its whole result on m1 alone, though m2's disk
worked again. Nothing was lost, and no answer was wrong. It takes both faults.

**Cause.** A failed sync cost m2 two pieces that it had made, and that m1 had already fetched. As the second holder, m2 asked for them again and again, but only of their maker: itself.
A recovery normally makes such pieces again. Here none could begin, since that shard had no live replica. Each eviction that was wanted counted against m2 all the same,
so after 15 s it was no longer a target for replicas, and the job ended with one holder.

**Attempts.** Not counting those evictions against m2 was built. The seed then passes, but only because the job stays paused, with a whole result on m1, until the dead machine returns. That is worse, and was taken out.
The real fix is to fetch a piece from another holder when its maker lacks it. That needs the holders' addresses in `OutputAssignment`, a change of the protocol, and was not built: the bug was found after the last audit.

**To avoid it.** Copy the result when the job says that there is only one copy.

**Test.** `Story.ASecondHolderGetsThePiecesThatTheirMakerHasLost`, which runs that seed and is expected to fail.
