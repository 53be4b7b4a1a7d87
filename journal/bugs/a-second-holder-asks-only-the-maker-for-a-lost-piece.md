# The result's second holder asks only the maker for a piece that the maker has lost

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A million new seeds of the simulator, in seed 30163651 (promise 32).

**How it showed.** Of three machines, m2 had its store wiped and m0 died. They were the two holders of a shard of the commit. The job ended with its whole result on m1 alone, though m2's disk
worked again. Nothing was lost, and no answer was wrong. It takes both faults.

**Cause.** A failed sync cost m2 two pieces that it had made, and that m1 had already fetched. As the second holder, m2 asked for them again and again, but only of their maker: itself.
A recovery normally makes such pieces again. Here none could begin, since that shard had no live replica. Each eviction that was wanted counted against m2 all the same,
so after 15 s it was no longer a target for replicas, and the job ended with one holder.

**Fix.** While a maker reports that it may have lost a piece, the coordinator names the other replicas beside it (`OutputAssignment::Maker::also_on`), and a replica asks them for what the maker does not give. A piece is checked against its hash, whoever gives it.
Not counting those evictions against m2 was tried first, and taken out: the job then stayed paused, with a whole result on m1, until the dead machine returned.

**Test.** `Story.ASecondHolderGetsThePiecesThatTheirMakerHasLost`, which runs that seed.

**Cost.** The coordinator's replies to the replicas have a new field, which is empty unless a maker has reported a loss.

**Review.** In 11 jobs with output on 3 to 5 separate machines, one died and the store of another was wiped. All gave the right output, as before the fix, and so did 19 jobs under 169 random faults. The bug itself did not show on real nodes.
A node of the earlier build and one of this build refuse each other's ledger and store with status 2, and the job goes on with its own build.
