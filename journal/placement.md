# Where blocks go at first, and where lost blocks go

2027-01-04

> **Replaced in part.** Ranges now [fit a grid of any shape](placement-any-shape.md), and a machine's share depends on [its roles and its speed](roles-count-as-work.md).

## The problem
A placement says which worker holds each block, as a list of *ranges* of consecutive block ids. It has three aims. It should keep
linked blocks on the same worker. It should spread a hot (costly) region over many workers, even if the job did not announce that
region. And it should be small, because it is part of every record in the ledger.

Each machine always gets one stretch of block ids, sized by the blocks' weights. That stretch is divided into ranges, which go to the
machine's workers round-robin. The three aims conflict through a single number, which is how many ranges each worker gets. HEAVY,
FINE and the hot loads below are [drills](../bench/README.md#the-drills).

## The options
These figures were counted from the placement, and not timed. The second and third columns are for the drill's 16x16x16 blocks on 4
machines of 4 workers. The record's sizes are for 65,536 blocks on 128 machines of 32 workers.

| ranges for each worker | links that leave a worker | busiest worker's bytes over the mean, `--hot fixed` | record, plain structs | record, packed |
| --- | --- | --- | --- | --- |
| 1 | 33% | 6.28 | 66 KB | 8 KB |
| 2 | 36% | 6.28 | 131 KB | 17 KB |
| 4 | 13% | 6.73 | 262 KB | 33 KB |
| 8 | 22% | 3.75 | 524 KB | 66 KB |
| 16 | 40% | 2.25 | 1,049 KB | 131 KB |

Then we timed it, on the idle machines of [worker-speed](worker-speed.md). These are seconds, from single runs of cb5cb32, d38e0e9 and
4876249, on several hosts.

| ranges for each worker | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| `--hot fixed` | | | 6.3, 6.3, with a move | 4.7, 5.3, 6.3 | 5.4 |
| `--hot moving` | | | 4.4, 4.5 | 4.4, 4.6, 5.4 | 6.0 |
| HEAVY | | | 8.8, 9.7 | 8.8, 9.0 | |
| FINE, 150 rounds | 1.79, 1.79 | 1.93, 1.93 | | | |

![Seconds against ranges for each worker](placement.png)

## The choice
No one number suits all jobs. So `place` counts how many links of the plan's exchanges would leave a worker with 1, 2, 4 and 8 ranges.
It takes the largest number of ranges at which at most a quarter of the links, and at most 512 for each worker, leave their worker.
Failing that, it takes the largest at which at most 1.25 times the fewest do. That gave 8 ranges for 16x16x16 blocks, and 1 for FINE.
A plan with no exchange gets 4.

These limits were fitted to the drills, and we have timed no other load that could confirm them, except that the synthetic census also
prefers few ranges. It took 0.63 s and 950 MB with 1, 0.64 s and 1,055 MB with 4, and 0.69 s and 1,190 MB with 8.

The placement is stored packed. As a plain struct a range takes 16 bytes, and etcd accepts 1.5 MiB at most. Packed, it takes 2 bytes: its
size and its worker's slot, with the machine and the epoch written only where they change. That form cannot express a gap or an overlap.

### Ranges that fit the grid
With 8 ranges, two workers still held all of the drill's fixed hot blocks, and used 4.5 times the processor time of most others. With 64
ranges, one round-robin cycle covers one row of 16 blocks, so each worker holds a column through its machine's planes. Only 13% of the links
then leave a worker, and any hot stretch of ids falls evenly on all of a machine's workers. So a job that can afford 8 ranges now gets 16, 32
or 64 if fewer links then leave a worker. These are seconds, from alternating runs on one idle host:

| | 8 ranges | 64 ranges | MPI |
| --- | --- | --- | --- |
| `--hot fixed` | 7.17, 5.55 | 4.36, 3.74 | 9.84 |
| `--hot moving` | 5.49, 5.10 | 4.01, 4.35 | |
| HEAVY | 10.09 | 8.79 | 8.50 |

### Lost blocks
This part was decided by argument, and not measured. Suppose that one of M machines restarts with no blocks. Giving it all of its blocks
back would even out the load, but the replay, which everyone waits for, would take M times as long as if the blocks were spread evenly.
Spreading them leaves each of the others only 1/M more to do. So every worker takes one lost block before any takes two, the least loaded
first, and an idle worker takes at most 1.5 times as many as the busiest. (Later, lost blocks were confined to 32 machines: see
[scale](scale.md#what-was-in-the-way).)

For 65,536 blocks on 4,096 workers, on a busy shared host, the first placement took 0.8 ms and reassigning lost blocks took 2.1 ms.

## Wrong guesses
At first we gave each worker up to 4 ranges, of at least 4 blocks each. Two guesses behind that were wrong, and so was a later one.

- We expected that more ranges would always put more links between workers. In the first table, 4 ranges do better than 1. One round-robin
  cycle is then exactly one plane, so a block's neighbors above and below land on its own worker. That was luck with this shape, since `place`
  did not yet know the links.
- We expected 4 ranges to spread the drill's hot blocks. They do not, because its 64 hot blocks are exactly one range. A job that knows where
  its cost lies can give `weights` or `stripe`. Otherwise only moving blocks helps.
- With 16 ranges, 40% fewer of FINE's links leave a worker than with 1, so we expected it to be faster. It took 7.45 and 6.70 s against 6.62 and
  5.86 s. We suspect that neighboring workers no longer work on their shared face at the same time. So the placement of a job that cannot afford
  8 ranges was left as it was.
