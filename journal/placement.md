# Where blocks go first, and where lost ones go

## The problem
A placement says which worker holds each block, as a list of *runs*: ranges of consecutive block
ids. It has to keep links inside workers, spread a hot (costly) region that nobody announced, and be
small, since it is in every ledger record. These pull against each other through one number: the
runs that each worker gets. Machines always get one range each, by weight, whose runs are dealt to
their workers in turn; one pass through all of them is a *deal*. HEAVY, FINE and the hot loads are
[drills](../bench/README.md#the-drills).

## Runs for each worker
Counted from the placement, not timed. The first two columns are the drill's 16x16x16 blocks on 4
machines of 4 workers; the sizes are for 65,536 blocks on 128 machines of 32.

| runs | links that leave a worker | busiest worker's bytes over the mean, `--hot fixed` | record, plain structs | record, packed |
| --- | --- | --- | --- | --- |
| 1 | 33% | 6.28 | 66 KB | 8 KB |
| 2 | 36% | 6.28 | 131 KB | 17 KB |
| 4 | 13% | 6.73 | 262 KB | 33 KB |
| 8 | 22% | 3.75 | 524 KB | 66 KB |
| 16 | 40% | 2.25 | 1,049 KB | 131 KB |

At first we gave each worker up to 4 runs, of at least 4 blocks. Two guesses were wrong:

- We expected more runs always to cut more links. Here 4 runs cut fewer than 1, because a deal to
  the workers is exactly one plane, so a block's neighbors above and below land on its own worker.
  That is luck of this shape: `place` did not know the links.
- We expected 4 runs to spread the drill's hot blocks. They do not: its 64 hot blocks are exactly
  one run. A job that knows its heat gives `weights` or `stripe`; otherwise only moving blocks helps.

Then we timed it, on idle machines (see [worker-speed](worker-speed.md)). These are single runs of
cb5cb32, d38e0e9 and 4876249, in seconds, on several hosts.

| runs | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| `--hot fixed` | | | 6.3, 6.3, with a move | 4.7, 5.3, 6.3 | 5.4 |
| `--hot moving` | | | 4.4, 4.5 | 4.4, 4.6, 5.4 | 6.0 |
| HEAVY | | | 8.8, 9.7 | 8.8, 9.0 | |
| FINE, 150 rounds | 1.79, 1.79 | 1.93, 1.93 | | | |

![Seconds against runs for each worker](placement.png)

**The choice.** No one number suits all, so `place` now counts the links of the plan's exchanges
that would leave a worker with 1, 2, 4 and 8 runs. It takes the most runs that cut at most a quarter
of the links and 512 for each worker, or else at most 1.25 times the fewest. That gave 8 for
16x16x16 blocks and 1 for FINE. The limits were fitted to these drills, and we have no other timed
load to confirm them by, except that the synthetic census also likes few runs: 0.63 s and 950 MB
with 1, 0.64 s and 1,055 MB with 4, 0.69 s and 1,190 MB with 8. A plan with no exchange keeps 4.

As plain structs a run takes 16 bytes, and etcd takes 1.5 MiB at most. Packed it takes 2: a size and
a slot, with the machine and epoch only where they change. Gaps and overlaps cannot be expressed.

## Runs that fit the grid
With 8 runs, two workers held all of the drill's fixed hot blocks, and used 4.5 times the processor
time of most others. With 64, a deal is one row of 16 blocks: each worker has a column of its machine's
planes, only 13% of the links leave a worker, and any hot stretch of ids falls on all of a machine's
workers alike. So a job that can afford 8 runs now gets 16, 32 or 64 if that cuts fewer links.
Seconds, in turn on one idle host:

| | 8 runs | 64 | MPI |
| --- | --- | --- | --- |
| `--hot fixed` | 7.17, 5.55 | 4.36, 3.74 | 9.84 |
| `--hot moving` | 5.49, 5.10 | 4.01, 4.35 | |
| HEAVY | 10.09 | 8.79 | 8.50 |

A wrong guess: 16 runs cut 40% fewer of FINE's links than 1 does, but took 7.45 and 6.70 s against
6.62 and 5.86. We suspect that neighbors no longer go through their shared face at the same time.
So a job that cannot afford 8 runs is left as it was.

## Lost blocks
This was reasoned, not measured. When one of M machines restarts empty, giving it all of its blocks
back evens the loads but makes the replay, which everyone waits for, M times as long as an even
spread does. An even spread leaves the others only 1/M more to do. So every worker takes one block
before any takes two, the least loaded first, and an idle one takes at most 1.5 times as many as the
busiest. (Later, lost blocks were confined to 32 machines: see [scale](scale.md#what-was-in-the-way).)

At 65,536 blocks on 4,096 workers, on a busy shared host, `place` took 0.8 ms and `spread` 2.1 ms.
