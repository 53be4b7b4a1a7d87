# The audit: how to judge from outside

**Problem.** [The audit](../docs/audit.md) runs a job of its own under faults. Every callback writes what it was given and gave
back into a *diary* outside the system, and a checker then holds the diaries against the promises.
But a callback may run many times, and after a rollback may do something else, so a log of what blocks sent and received is
full of contradictions that are no fault. Comparing with a run without faults settles that only for a deterministic job.

**Choice.** Each entry of a diary has a digest of the block's state before and after. From the values in the answer, the checker
walks back to the one history of each block that led there, and wants those histories to agree: every message, every merge, every
step of the plan. Work that was thrown away is held only to what must be true of any run. This needs no model of the job, and
serves for callbacks and input that are random.

**What failed.**
- The first 480 faults, all healed within 4 s except the destroyed machines, found nothing. Then some cuts and pauses were left in
  place until the job had committed again, and the first run of that, with 16 of them, found a pause that never ended.
- The simulator could not have found it: its simulated operator repairs any cut once a pause has stood for a while, and the run then passes.
- The census was given more smoothing to make it last. It then did all its passes after one swap, so it had no more rounds, and under
  `--commit auto` met no fault at all. It now commits every round, and is paced more slowly.

**The cure for that pause.** The coordinator reached three of five machines, and the other two held both copies of some
blocks. Those two were too few to take over; and the machines that reached all five heard the coordinator, so they had no
complaint. Now a holder that cannot reach the coordinator tells the others that it has such copies, and a machine that hears both
it and the coordinator takes over. That machine might lack other copies in turn, so it does this once for each coordinator and
commit. The other way, to pass reports and copies through a third machine, would touch every message, and was not built.

## On separate machines, with nobody to give orders
**Problem.** The first run on 16 machines had no fault while blocks were being moved to even out the load. A move lasts under a
second, and a schedule made beforehand cannot aim at it; nor did we want a channel of commands to the machines.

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

**Which faults found defects.** Some 600 random faults found one defect, the catalog's unsynced rename: with a census ending every
second or two, a loss of power has a fair chance of coming just after one ends. Faults of a kind that nobody had listed, such as
dropping only large packets, found the other. Packet loss, flapping links, two nodes with one name, a ledger half a second away,
and 180 faults aimed between a census's last round and its output found only that status gives up on a ledger 350 ms away.

## A fault for each move
**Problem.** Four runs had 18, 12, 7 and 17 faults in a move, and the judge demands 10. They had 17 to 32 moves, so most moves met none:
a slot's one fault had been spent, or waited for a disk to be safe to ruin, or came within the 50 ms by which the clocks may differ, and so did not count.

**Choice.** In each slot one more machine is drawn, which strikes only if blocks move, 50 ms after it sees that. The slots' own faults are
drawn as before. Delaying those instead would have lost the faults in a move's first moments, and counting them would have loosened the judge.

Rehearsals of 360 s on a busy host, each pair side by side, judged with 50 ms of skew:

| machines, seed | faults, before and after | of those, in a move | moves that met a fault |
| --- | --- | --- | --- |
| 16 (without the bulk lane), 1 | 86, 104 | 11, 21 | 9 of 32, 21 of 27 |
| 16 (without the bulk lane), 2 | 81, 108 | 5, 28 | 5 of 34, 26 of 32 |
| 8, 1 | 111, 123 | 16, 24 | 14 of 31, 21 of 37 |
| 8, 2 | 111, 120 | 18, 20 | 16 of 32, 16 of 29 |

Among 8 machines the gain is small, and the slots' own faults fell by 6 and 7; among 16 they did not fall. We suppose that among few machines
the one that is drawn is often busy with another fault. No stall grew beyond 24 s.

## Promises that no test held the system to
Listing the promises afresh showed some with no test: the pace of `--commit auto`, long round trips, which half of a cut goes on, where copies go,
real memory, a read-only disk, and several waits. They are now in `promises_test.cpp` and `test_limits.py`. None found a fault. In a copy of the system with
ten constants or comparisons changed, the eleven cases that bear on those failed. Two of our own guesses were wrong: after a signal the
launcher waits 18 s of the 20; and ten minutes bound when a commit *begins*, since blocks that exchange nothing drift apart, and the last must reach the cut.
