# A member that only answers probes is awaited for ever

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** The simulator, with seeds 30054793 and 30455133, two of a million. It has not been tried on real nodes.

**How it showed.** The network dropped all datagrams, one member could not reach the ledger, and the role moved. The job then stood still, with no pause, for as long as those faults lasted. That breaks promise 53.
It takes relays, and so more than 32 machines outside the simulator.

**Cause.** The member had missed a record, so it could not apply the new coordinator's update, and went on sending its heartbeats to the old one.
The coordinator sends the whole record only to a member that it has heard from or has probed for being in doubt. But without datagrams its prober asks by TCP, and each answer ends the doubt.
So the member was neither updated nor evicted, and no epoch begins while a member has yet to send a heartbeat.

**Fix.** A new coordinator probes each member that has sent it no heartbeat within the time for a first contact, whatever that member answers the prober (`FailureDetector::probe_if_in_doubt`). The whole record follows the probe.

**Test.** `Progress.ANewCoordinatorUpdatesAMemberThatOnlyAnswersProbes`.

**Cost.** At most one more probe for each member after a takeover.

**Review.** On 40 separate machines, the coordinator was killed, paused and restarted in turn; once with datagrams blocked and three members cut off from the ledger. Before the fix and after it, each run had the right answer, no healthy machine was evicted, and the role was claimed as often. The bug itself did not show on real nodes.
