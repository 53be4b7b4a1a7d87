# A member gets replies, but never the record

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** The simulator, with seed 30935453, one of a million. It has not been tried on real nodes.

**How it showed.** Two machines were cut off from each other. The coordinator restarted, and one of the two took the role. The job then stood still, with no pause, for as long as the partition lasted. That breaks promises 40 and 53.
It takes relays, and so more than 32 machines outside the simulator.

**Cause.** The other of the two went on sending its heartbeats to the old coordinator's address, and the node there relayed them, and the replies. The record takes another way, which was cut.
A reply to a newer record counts as hearing the coordinator, since the record is taken to be on its way. So the member never read the ledger, and the coordinator never missed it.

**Fix.** A node reads the ledger once its replies have been ahead of its record for as long as a first contact may take (`Node::on_reply`). It then knows the new coordinator, and the cut is resolved like any other.

**Test.** `Progress.AMemberThatGetsRepliesButNoRecordCatchesUp`.

**Cost.** One read of the ledger every 9 s for each node that lags. A reviewer saw no false eviction on 40 to 72 local machines, with the coordinator killed or paused.

**Review.** See [the other hang](a-member-that-only-answers-probes-is-awaited-for-ever.md), whose runs covered both.
