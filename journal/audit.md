# The audit: checking the promises from outside

2027-01-04

## The problem
[The audit](reviews/audit-on-separate-machines.md) runs a job of its own under faults. Every callback writes what it was given and what it returned to
a *history*, which is a file outside the system. A checker then compares those histories with the promises.

The difficulty is that a callback may run many times, and after a rollback it may do something different. So a log of what the
blocks sent and received is full of contradictions that are not errors.

## The options and the choice
One option is to compare with a run that had no faults. That settles the matter only for a deterministic job.

We chose to trace the answer back. Each entry of a history has a hash of the block's state before and after the call. Starting
from the values in the answer, the checker follows those hashes back to the one sequence of calls on each block that led to it. It
then demands that these sequences agree with each other, in every message, every merge and every step of the plan. Work that was
thrown away is checked only for what must be true of any run. This needs no model of the job, and it works for callbacks and input
that are random.

## Wrong guesses
- The first 480 faults found nothing. All of them healed within 4 s, except for machines that were destroyed. We then left some
  partitions and pauses in place until the job had committed again. The first such run, with 16 of them, found a job that paused
  for ever.
- The simulator could not have found that. Its simulated operator repairs any partition once a pause has lasted for a while, and the run then passes.
- We gave the census more smoothing, to make it last longer. But it did all of its passes after a single ghost swap, so it had no
  more rounds than before, and under `--commit auto` it met no fault at all. It now commits after every round, and the test slows
  it down more.

**The fix for that endless pause.** The coordinator could reach three machines of five, and the other two held both replicas of
some blocks. Those two were too few to take over the coordinator's role. The machines that could reach all five still heard the
coordinator, so they had no reason to take over either.

Now a holder that cannot reach the coordinator tells the other nodes that it has the missing replicas, and a machine that hears
both it and the coordinator [takes over](election.md). That machine might lack other replicas in turn, so it does this only once
for each coordinator and commit. The alternative was to relay heartbeats and replicas through a third machine. That would have
affected every message, and we did not build it.

## Hitting a move, on separate machines
**The problem.** In the first run on 16 machines, no fault came while blocks were being moved to even out the load. A move lasts
under a second, so a schedule that is made beforehand cannot aim at it. We also did not want a channel for sending commands to the
machines.

**The choice.** Every machine draws the same schedule of faults from the seed and the clock, and each victim injects its own
fault. It watches the job's status, or its own workers, until blocks move, and then it kills, stops or partitions its own
processes. Only losses of power and faults of whole links are injected from outside. Whether a fault really came during a move is
decided afterwards, from the coordinator's log and the histories.

**A wrong guess.** At first, blocks hardly moved at all. These figures are for 385 s on 16 one-core machines, which ran two jobs
at a time. The job has an outer loop with inner loops in it.

| the job | moves | faults during a move |
| --- | --- | --- |
| 30 blocks, of which 4 are hot (the first run) | 0 | 0 |
| 60 blocks, of which 4 are hot once in each outer iteration; other blocks become hot every 12 iterations | 9 | 5 |
| 60 blocks, of which 12 are hot in every iteration of an inner loop; other blocks become hot every 3 outer iterations | 33 | 18 |

We first blamed a hot spot that drifted too soon. The real cause is that a block's cost is taken to be the least of its last six
iterations of *any* loop, so a cheap inner loop hid the cost of the outer one. That is true of analysts' jobs too.

**Which faults found defects.** Some 600 random faults found one defect, which was that the catalog's rename was not synced. A
census ended every second or two, so a loss of power had a fair chance of coming just after one ended. The other defect was found
by kinds of fault that nobody had listed, such as dropping only large packets. We also tried packet loss, flapping links, two
nodes with the same name, a ledger half a second away, and 180 faults aimed between a census's last round and its output. Those
found only that status gives up on a ledger that is 350 ms away.

## A fault for each move
**The problem.** Four runs had 18, 12, 7 and 17 faults during a move, and a run passes only with at least 10. Those runs had 17 to
32 moves, so most moves met no fault. Time is divided into slots with one fault each. That fault had often been used already, or
was waiting until a disk could safely be ruined. Or it came within the 50 ms by which the machines' clocks may differ, and so
could not be counted.

**The options and the choice.** In each slot we now draw one more machine, which injects a fault only if blocks move, and does so
50 ms after it sees that. The slots' own faults are drawn as before. We could have delayed those instead, but that would have lost
the faults in a move's first moments. Counting the uncertain ones would have loosened the check.

We compared the two versions side by side, in runs of 360 s in network namespaces on a busy host, allowing 50 ms of skew between clocks:

| machines, seed | faults, before and after | of those, during a move | moves that met a fault |
| --- | --- | --- | --- |
| 16 (without the lane `bulk`), 1 | 86, 104 | 11, 21 | 9 of 32, 21 of 27 |
| 16 (without the lane `bulk`), 2 | 81, 108 | 5, 28 | 5 of 34, 26 of 32 |
| 8, 1 | 111, 123 | 16, 24 | 14 of 31, 21 of 37 |
| 8, 2 | 111, 120 | 18, 20 | 16 of 32, 16 of 29 |

With 8 machines the gain is small, and the number of the slots' own faults fell by 6 and by 7. With 16 machines it did not fall.
We suppose that among few machines, the one that is drawn is often busy with another fault. No job stalled for longer than 24 s.

## Promises that had no test
When we listed the promises afresh, some turned out to have no test. They were how often `--commit auto` commits, long round
trips, which side of a partition goes on, where replicas are placed, real use of memory, a read-only disk, and several timeouts.
They are now tested in `promises_test.cpp` and `test_limits.py`, and none of the new tests found a fault. To see that they can
fail, we changed ten constants or comparisons in a copy of the system, and the eleven cases that bear on those did fail.

Two of our own guesses were wrong. After a signal, the launcher waits for 18 s of the 20 that are promised. And the limit of ten
minutes bounds when a checkpoint *begins*, not when it is committed, because blocks that exchange nothing drift apart, and the
last of them must still reach the checkpoint round.
