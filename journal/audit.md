# The audit: how to judge from outside

**Problem.** A callback may run many times, and after a rollback may do something else, so a log of what blocks sent and received is
full of contradictions that are no fault. Comparing with a run without faults settles that only for a deterministic job.

**Choice.** Each entry has a digest of the block's state before and after. From the values in the answer, the checker walks back to the
one history of each block that led there, and wants those histories to agree: every message, every merge, every step of the plan.
Work that was thrown away is held only to what must be true of any run. This needs no model of the job, and serves for callbacks
and input that are random.

**What failed.**
- The first 480 faults, all healed within 4 s except the destroyed machines, found nothing. Then some cuts and pauses were left in
  place until the job had committed again, and the first run of that, with 16 of them, found a pause that never ended.
- The simulator could not have found it: its operator repairs any cut once a pause has stood for a while, and that passes.
- The census was given more smoothing to make it last. It then did all its passes after one swap, so it had no more rounds, and under
  `--commit auto` met no fault at all. It now commits every round, and is paced more slowly.

**The cure for that pause.** The coordinator reached three of five machines, so the two that it could not reach were no larger side; and
those who reached all five heard the coordinator, and had no complaint. Now a holder that is missed says so in its support, and a machine
that hears both takes over. It might lack other copies in turn, so it does this once for each coordinator and commit. The other way, to
pass reports and copies through a third machine, would touch every message, and was not built.
