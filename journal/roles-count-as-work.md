# Roles count as work, and a snapshot stays whole

2027-01-05. This page adds to those on [placement](placement.md) and on [moving blocks](moving-blocks.md).

> **Replaced in part.** The measuring of speeds has given way to [one rule for moves](one-rule-for-moves.md).

## The problem, and how we knew
On 256 separate machines of one core, the 3 TB census took 91 to 99 s at 8436f47, while the median machine was busy for 27 s. The coordinator and the output's three replicas had full shares of blocks
besides their roles, and all others waited for them. With four cores on just those four, it took 42 s. The machines also differ in speed by up to twice, and lost blocks were placed without regard to that.

## The rule
A machine's **capacity** is its measured speed, or nothing if its roles are heavy (`capacity.cpp`). The first placement, a recovery and a move all read that one figure.

- **Roles are estimated before the first placement,** from the job's machines and cores. On machines of one core, the replicas and the coordinator of a job with outputs are **reserved** from 52 machines on. Few machines, many cores or spare cores give up nothing.
- **From 205 such machines on, one more is a standby.** It is the first in line to coordinate, and the first choice for a new replica. A takeover then moves no block. The other way is to evict the new coordinator's own workers, which adds a replay to every takeover; we did not build it. A second takeover finds no standby.
- **A job takes as long as its busiest worker.** So the placement with equal shares is predicted too, and kept unless the other is 5% shorter. With one block for each worker, no machine is reserved.
- **Speeds are measured from one checkpoint to the next** (`SpeedMeter`), as the time for which a machine had a worker in a callback. All blocks do the same rounds in between, so any plan can be compared. The workers' own timings of their iterations do not serve here:
  16 workers on a core count each other's time, and the census's loops differ from one another.

## Where the blocks go: a wrong guess, and its correction
We first gave each machine one range of blocks, in proportion to its capacity. Then every range ends inside a snapshot. These are single runs on 16 separate machines of one core:

| the machines hold | seconds | the median machine is busy |
| --- | --- | --- |
| one whole snapshot each | 19.6 | 13.9 |
| half a snapshot each | 24.1 | |
| ranges that straddle snapshots | 32.2 | 23.8 |

A cut across a snapshot costs each side an eighth of the whole snapshot's work. So a job may now name its **groups** (`PlacementHints::group`), and on a network the census names its snapshots. `apportion` finds the least time in which all can be done,
if each machine takes whole groups, and pays for the cuts of any piece that it takes besides. That one search serves a reserved machine, a slow one, and 1,024 snapshots on 997 machines.

## The figures
On 64 separate machines of one core, with 256 snapshots. Each is one run, with the same catalog.

| | undisturbed | through a death | over the median machine's busy time |
| --- | --- | --- | --- |
| 8436f47 | | 36.0 s | 1.87 |
| the first version (841b7aa), in which only the replicas were reserved | 26.8, 31.3 s | 31.0 s; 29.4 s with `--batch 5` | 1.43 to 1.62, for a target of **1.4** |

The second row also has the other changes between those commits. The replicas were busy for 5 to 9 s, and the coordinator was the busiest machine in every run, at 25 to 30 s against a median of 19.
Three shed blocks cost a machine six times their work, where we had assumed four times.

On one idle host, with 30 nodes that each have one core (`bench/roles.py`; [all runs](../bench/figures/roles.csv)). Every catalog was the same.

| seconds | before (e46b614) | the first version (e172723) |
| --- | --- | --- |
| undisturbed | 34.9, 33.1, 35.1 | 35.9, 35.9, 35.4 |
| one machine at half speed | 39.6, 37.0, 39.4 | 36.9, 37.0, 37.3 |
| one at a fifth, which is evicted as a straggler | 35.1 | 34.8, 36.2 |

We had allowed that benchmark too little time, so it lacks three runs of the last row, and all runs with a death every 10 s. Both were [measured later on 64 separate machines](full-size-on-256.md#on-64-machines).

The first version was 3% slower when undisturbed. It gave the replicas three quarters of a share at that size, and it moved blocks once or twice in every run. We do not know which of the two cost the time.

## What we changed after those runs
These changes were timed only together, [on 64 and 256 machines](full-size-on-256.md).

- A role's estimate either reserves its machine or is ignored. A lighter load is left to the measured speed.
- A speed is measured over up to three checkpoints together. We first averaged the ratios of single ones, and the simulator then found a machine of half speed to be only 1.7 times as slow, since fast machines run ahead before they have saved.
- A speed within 15% of the usual one counts as usual.
- The coordinator of a job with outputs is reserved as early as the replicas, and a small piece is taken to cost six times its work.

Machines without blocks also broke two things that we had not thought of. Under `blockwork node`, `--kill` and `--freeze` were set off by a machine's own callbacks, so they would never have struck a reserved one; its node now does that.
And such a death did not count among the `recoveries`; now the loss of any machine in good standing does.

## What is left
- **Speeds come too late for a job of four windows.** On the 64 machines the first commit came after the second window, so no block ever moved, and slow machines were given shed blocks while the fastest idled for half of the run.
  All could be made to wait at the end of the first window. We guess that this gains 1 to 2 s of 30, but a move opens new connections, and the job's first ones took 4 s.
- **The rule has replaced only part of the special cases.** The lists of slow machines in `balance` and in the recovery are gone. The `Rebalancer` still times iterations in jobs without windows or groups, where it must tell hot blocks from a slow machine,
  and the `StragglerDetector` still evicts a machine that would take too long to reach a checkpoint. A job with windows on several machines no longer moves single hot blocks between the workers of a machine.
- **`interleave.cpp` stays.** We did not time it again. [Its page](placement-any-shape.md) has the hot drills at 0.42 of MPI's time where cycles fit the grid, and 0.59 to 0.76 where they do not, and nothing here replaces that.
