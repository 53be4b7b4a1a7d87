# A member gets replies, but never the record

Group: progress. Kind: hang. Rank: 3. State: open.

**Found by.** The simulator, with seed 30935453, one of a million. It has not been tried on real nodes.

**How it showed.** Two machines were cut off from each other. The coordinator restarted, and one of the two took the role. The job then stood still, with no pause, for as long as the partition lasted. That breaks promises 40 and 53.
It takes relays, and so more than 32 machines outside the simulator.

**Cause.** The other of the two went on sending its heartbeats to the old coordinator's address, and the node there relayed them, and the replies. The record takes another way, which was cut.
A reply to a newer record counts as hearing the coordinator, since the record is taken to be on its way. So the member never read the ledger, and the coordinator never missed it.

**Attempts.** A fix is to read the ledger once replies have been ahead of the record for a while. It was built, in [a patch](../last-patches.md) with which its seeds pass, but too late to be audited, and is not in the product.

**To avoid it.** Mend the network, or restart the member's node.

**Test.** `Progress.AMemberThatGetsRepliesButNoRecordCatchesUp`, which is expected to fail.

**Cost.** Time. No checker of the answer failed.
