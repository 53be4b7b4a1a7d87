# Stragglers: ask the operating system, and do not run blocks twice

2027-01-05

> **Replaced in part.** The class that judged stragglers has given way to [one rule for moves](one-rule-for-moves.md).

> **Replaced in part.** Lost blocks are now [placed by the machines' speeds](roles-count-as-work.md), and [one slow machine of 64](full-size-on-256.md#on-64-machines) has since met its target.

## The problem
[An earlier page](slow-machines.md) evicts a machine that is starved of processor time, and replays its blocks. It took a machine for starved when its
workers used little processor time. That is also true of callbacks that wait, and of any machine with more workers than cores, so
[an audit](reviews/interim-audit.md) saw healthy machines evicted in three of six jobs. And the usual remedy for stragglers, running their work twice, had only been argued against.

## Who is a straggler
Each node now samples whether its workers want to run, and how much processor time the job's processes get meanwhile (c35cdc7). The coordinator compares that share
between machines. It evicts one that gets under 0.4 of the median, once it has lost as much time as a replay would take. That needs no timed iterations.
At first only the workers' time counted, and a replica of the output was evicted because its own node had the processor (ca3d2ba).

## The rival: run its blocks twice
In 08efcf5 the straggler's workers go on while second copies of their blocks are replayed, and each envelope is taken from the copy that sends it first.
These are all the runs, in seconds and taken in turn, on an idle virtual machine of 8 cores. The census is `--synthetic 96,16,1200,1800 --smooth 8` on 8 machines of one worker, and one of them is stopped
for 15 ms of every 20.

| | the census's own blocks | `--blocks 96,1,8,8` |
| --- | --- | --- |
| undisturbed | 3.30, 3.24, 3.13 | 4.52, 4.64, 4.78 |
| **evict it, and replay** | 4.60, 4.58, 4.63 | 7.36, 7.99, 7.90 |
| run its blocks twice | 4.71, 4.50, 4.47 | 7.49, 9.77, 7.32 |

Running twice gains nothing that the noise does not hide. The copies catch up so soon that the straggler adds little meanwhile, and it costs a second rule for whose
envelopes count. So we removed it (66aeccc).

## The targets
Times are until the catalog is written, and each ratio is the worst run over the undisturbed median. [The figures of one host](../bench/figures/slow-machine.csv) and
[of separate machines](../bench/figures/scale-output.csv) (batch r) are kept.

| | undisturbed | one machine slow | times as long | target |
| --- | --- | --- | --- | --- |
| one of 8 on an idle host of 32 cores, at a quarter of its speed (2ec366e) | 5.38, 5.27, 5.00 | 6.51, 6.92, 6.49 | 1.31 | 1.33 |
| the same, with `--blocks 192,1,8,8` | 6.72, 6.30, 6.57 | 7.36, 7.85, 8.59 | 1.31 | 1.33 |
| one of 64 separate machines, at a fifth of its speed | 17.2, 16.9, 15.7 | 21.9, 17.0, 16.0 | **1.30** | 1.2 |

On 64 machines, other programs took four fifths of a different machine's core in each run, and it was evicted 1.2 to 1.4 s after the job began. Two runs lost nothing.
In the other, all later rounds were slower, and the same machine had cost 1.19 times in an earlier run. We suspect that its blocks went to a machine that was already the slowest:
these processors differ by up to a factor of two, and lost blocks are placed by weight and not by speed. We have not shown that.

## What is left
The time that the kernel and the network's tunnels spend on a job's traffic is not counted as the job's. In one of four runs with a catalog of 5.8 GB, that got a replica
of the output evicted as 2.5 times as slow. The run took no longer for it.
