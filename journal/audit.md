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

## On separate machines, with nobody to give orders
**Problem.** The first run on 16 machines had no fault during a move. A move lasts under a second, and a schedule made beforehand
cannot aim at it; nor did we want a channel of commands to the machines.

**Choice.** Every machine draws the same schedule from the seed and the clock, and the victim harms itself: it watches status, or its
own workers, until blocks move, and then kills, stops or cuts off its own processes. Only power and whole links are left to an outsider.
Whether a fault really fell in a move is settled afterwards, from the coordinator's log and the diaries.

**What failed.** Blocks hardly moved. Figures are for 385 s on 16 one-core machines, two jobs at a time.

| the job | moves | faults in a move |
| --- | --- | --- |
| 30 blocks, 4 of them hot (the first run) | 0 | 0 |
| 60 blocks, 4 hot once in each lap, others every 12 laps | 9 | 5 |
| 60 blocks, 12 hot in every turn of an inner loop, others every 3 laps | 33 | 18 |

We first blamed a hot spot that drifted too soon. But a block's cost is the least of its last six turns of *any* loop, so the quiet
loop inside each lap hid it. That is so for analysts' jobs too.

**What found what.** Some 600 random faults found one defect, the catalog's unsynced rename: with a census ending every second or
two, a loss of power has a fair chance of following one. Faults of a kind that nobody had listed, such as dropping only large packets,
found the other. Packet loss, flapping links, two nodes with one name, a ledger half a second away, and 180 faults aimed between a
census's last round and its output found nothing, but that status gives up on a ledger 350 ms away.
