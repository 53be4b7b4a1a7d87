# Where blocks go first, and where lost ones go

## The problem
A placement has to keep links inside workers, spread a hot region that nobody announced, and be
small, since it is in every ledger record. These pull against each other through one number: the
runs that each worker gets. Machines always get one stretch each, by weight.

## Runs for each worker
Counted from the placement, not timed. The first two columns are the drill's 16x16x16 blocks on 4
machines of 4 workers; the sizes are for 65,536 blocks on 128 machines of 32.

| runs | links that leave a worker | busiest worker's bytes over the mean, `--hot fixed` | record, plain structs | record, packed |
| --- | --- | --- | --- | --- |
| 1 | 33% | 6.28 | 66 KB | 8 KB |
| 2 | 36% | 6.28 | 131 KB | 17 KB |
| **4** | 13% | 6.73 | 262 KB | 33 KB |
| 8 | 22% | 3.75 | 524 KB | 66 KB |
| 16 | 40% | 2.25 | 1,049 KB | 131 KB |

We give each worker up to 4 runs, of at least 4 blocks. Two guesses were wrong:

- We expected more runs always to cut more links. Here 4 runs cut fewer than 1, because a lap round
  the workers is exactly one plane, so a block's neighbors above and below land on its own worker.
  That is luck of this shape: `place` does not know the links.
- We expected 4 runs to spread the drill's hot blocks. They do not: its 64 hot blocks are exactly
  one run. A job that knows its heat gives `weights` or `stripe`; otherwise only moving blocks helps.

We also timed that drill (30 rounds, 16 KiB messages, set through `stripe`) twice for each choice.
The host was badly overloaded, with a load average of 300 to 700 on 32 cores, and two runs of one
choice differ as much as the choices do. So these settle nothing, and want repeating on a quiet host.

| runs | 1 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| even, seconds | 2.8, 3.0 | 6.1, 2.7 | 4.0, 2.9 | 4.1, 2.0 |
| `--hot fixed`, seconds | 8.1, 7.5 | 11.0, 7.7 | 14.1, 7.5 | 11.5, 8.7 |

As plain structs a run takes 16 bytes, and etcd takes 1.5 MiB at most. Packed it takes 2: a size and
a slot, with the machine and epoch only where they change. Gaps and overlaps cannot be expressed.

## Lost blocks
This was reasoned, not measured. When one of M machines restarts empty, giving it all of its blocks
back evens the loads but makes the replay, which everyone waits for, M times as long as an even
spread does. An even spread leaves the others only 1/M more to do. So every worker takes one block
before any takes two, the least loaded first, and an idle one takes at most 1.5 times as many as the
busiest.

At 65,536 blocks on 4,096 workers, on a busy shared host, `place` took 0.8 ms and `spread` 2.1 ms.
