# A member that only answers probes is awaited for ever

Group: progress. Kind: hang. Rank: 3. State: open.

**Found by.** The simulator, with seeds 30054793 and 30455133, two of a million. It has not been tried on real nodes.

**How it showed.** The network dropped all datagrams, one member could not reach the ledger, and the role moved. The job then stood still, with no pause, for as long as those faults lasted. That breaks promise 53.
It takes relays, and so more than 32 machines outside the simulator.

**Cause.** The member had missed a record, so it could not apply the new coordinator's update, and went on sending its heartbeats to the old one.
The coordinator sends the whole record only to a member that it has heard from or has probed for being in doubt. But without datagrams its prober asks by TCP, and each answer ends the doubt.
So the member was neither updated nor evicted, and no epoch begins while a member has yet to send a heartbeat.

**Attempts.** A fix is to probe each member that has sent a new coordinator no heartbeat, whatever it answers. It was built, in [a patch](../last-patches.md) with which its seeds pass, but too late to be audited, and is not in the product.

**To avoid it.** Let datagrams through, or give the member its way to the ledger back.

**Test.** `Progress.ANewCoordinatorUpdatesAMemberThatOnlyAnswersProbes`, which is expected to fail.

**Cost.** Time. No checker of the answer failed.
