# Slow machines: do not wait for one to hand over its blocks

2027-01-05

> **Replaced in part.** The rule for when to act has given way to [one rule for moves](one-rule-for-moves.md).

> **Replaced in part.** [The operating system's figures](stragglers.md) now say which machine is starved. That page also measures the third option.

## The problem
One machine of 8 at a quarter of its speed made a census take 2.3 times as long at 19c4ca3. The target is 1.33, in a job of ten
seconds. Sharing out the blocks by speed would take 1.10 times as long, and doing without the machine 1.14 times. Each second
before the blocks leave costs another 0.75 s, so there are about two seconds to find the machine and act.

[Moves](moving-blocks.md) existed, but were too late and too small. On a busy shared host, in a census of 48 snapshots, the first came after 5.4 s:

- It took six iterations and then two seconds to believe an imbalance.
- A routine checkpoint between windows is nearly always open, and the move could be asked for only after its commit.
- A block's cost was taken to be its own, though it had been timed on the slow machine. So the target load for each worker was too high,
  the slow machine kept too much, and a second move followed at 9.2 s.

## The options

1. *Move at a commit, sooner and by speed.* A machine is slow if even its fastest worker is, which distinguishes it from a few hot
   blocks and from the cost of fresh pages in the first iterations, so three iterations are enough. An open checkpoint is
   abandoned in favor of one at which the blocks wait.
2. ***That, and evict a machine that is starved of processor time, and replay its blocks.*** The trial of the first option showed
   its limit. A checkpoint is at the furthest round, and the fast machines have by then reached the end of the window, so the slow
   one must finish the window at its own pace. A replay needs nothing of it, and is cheap just because it has done so little.
   Since nobody knows how long the checkpoint will take, the machine is awaited for as long as the replay would take, and no
   longer.
3. *Run its last blocks twice, and take the first to finish.* This was not built. Our blocks exchange messages in every round, so a
   second copy would need every message twice and a rule for whose messages count. The second option is the same idea with the first
   copy stopped, and needed no new protocol.

## The choice, and its figures

We chose the second option. `bench/run.py slow-machine` stops one machine for 15 ms of every 20, and compares every catalog. With
`--recovery rollback` there is no replay log, which leaves the first option (95fb96a) without the second (7b64d49). These are all
the runs, in seconds and taken in turn, of `--synthetic 192,16,1200,1800 --smooth 8` on 8 machines of 2 workers, on an idle host
of 32 cores. There is no other record of them in `bench/`.

| | commit | undisturbed | one machine slow | times as long |
| --- | --- | --- | --- | --- |
| before | 6c2780e | 8.44, 8.93, 9.09 | 18.99, 19.79, 18.23 | 2.25, 2.22, 2.01 |
| moving only at commits | 7959014 | as in the next row | 14.84, 19.74, 15.87 | 1.73, 2.18, 1.90 |
| **also by replay** | 7959014 | 8.57, 9.07, 8.37 | 10.93, 11.52, 10.71 | 1.27, 1.27, 1.28 |
| the same, with `--blocks 192,1,8,8` | 7959014 | 9.28, 9.56, 9.80 | 13.75, 13.85, 15.03 | 1.48, 1.45, **1.53** |

So the target is met where the census chooses its blocks, and missed with 8 by 8. In one logged run of the latter, on a busy shared host,
the slow machine was evicted after 1.3 s, and three more moves followed to even out the load among the others. So we suspect the placement
after the replay, and have not shown it.

On that busy host, at a load of 50 to 60, two of three runs of a smaller census took 17 and 18 s against 8 to 12 s undisturbed. Their logs were not
kept, so we do not know whether the slow machine was missed among the noise. In eight logged runs its blocks always left after 1.0 to 1.3 s.
In the simulator a job of 5.4 s takes under 1.33 times as long, whether commits are cheap or not (`SlowMachine.*`).

## Wrong guesses

| wrong guess | what happened | now |
| --- | --- | --- |
| Compare the best iterations of two machines | In the simulator, with one block on each machine and iterations that vary fourfold, an even load caused a needless commit | The suspect's best iteration is compared with the usual machine's average |
| A machine whose workers are all slow is slow | The simulator evicted machines whose only worker had hot blocks, or wrongly weighted ones | It must also have had under half of a processor |
| A worker reports often enough | It reported when its slowest block moved, and nothing counted until all were loaded. A slow worker takes its first blocks through many rounds, and loaded its last after 1.1 s | Each new figure is reported, and counts during the first loading |

If hot blocks do get their machine taken for slow, and their cost follows them, the next iterations show it, and speeds are ignored for a minute.

## What is left
A job with no loop has no iterations to time. A worker of the census has as few as four blocks, so when seven machines share the
eighth's, the busiest has five, which alone costs 1.25. Nothing was measured on separate machines, or with input from files.
