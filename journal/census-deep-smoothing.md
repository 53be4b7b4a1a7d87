# Smoothing that reaches far beyond a block

A *cut* such as 16,1,8,8 is the count of blocks along time, depth, y and x. A *slice* is one depth
level of one snapshot. Figures are processor seconds (user and system) at desk size (4.3 GB) on 8
machines of 1 worker, single runs on a shared host with a load of 40 to 80 on 32 cores. Differences
under a fifth mean little.

## The problem
Each pass of the census's smoothing reads one cell further from a block. Swapping one ghost layer
that is `smooth + 1` cells wide is the fastest plan for a few passes. But every pass then works on
the whole layer, so the cost grows with the cube of `--smooth` in the end, and the ghosts with its
square. With blocks of 128 x 256, 64 passes took 53 s, and a reviewer measured 430 s for 200. A cut
much finer than the smoothing has the same trouble, and ghosts that outweigh the input.

## The choice: stages
Where the layer is at most 48 wide and adds at most three quarters to a block, or all ghosts together
are under 2 million cells, nothing changes. Otherwise (`apps/census/analysis/stages.hpp`):

- **Several swaps** of a narrow layer, with u and v kept as floats between them.
- **A batch of slices at a time**, in up to 16 batches. Swaps alone would keep the whole input as
  floats, with ghosts: by arithmetic, three times the size of int16 input. Slices are smoothed apart
  anyway, so this costs only rounds.

| `--smooth`, cut 16,1,8,8 | seconds, one layer | seconds, in stages | peak MB, one layer | peak MB, in stages |
| --- | --- | --- | --- | --- |
| 8 (one layer in both) | 8.6, 8.6 | 9.1, 7.9 | 2,775 | 2,771 |
| 64 | 52.6 | 36.6 | 3,519 | 2,260 |
| 200 | about 430 | 108, 106 | | 2,431 |
| 8, cut 1,1,64,64 | 135 | 69 | 4,835 | 3,124 |

The catalogs for 8, 24 and 64 were the same to the byte. Memory is the sum of each process's peak
resident size, mapped file included. Half of the last row's time is mapping and unmapping short rows.

| width of the narrow layer, for `--smooth 97` | 17 | 25 | 49 |
| --- | --- | --- | --- |
| seconds, two runs | 42.5, 50.3 | 51.1, 51.2 | 63.1, 55.1 |

We began with a width of up to 33 (which the rows for 64 and 200 above used), expecting the copies between swaps
to dominate. They do not, so it is 17. We also began with up to 64 batches, to stay in the cache, and
went to 16 without seeing the processor time rise: a round can cost milliseconds between machines.

## What remains
- With one slice to a block there is one batch, and int16 input is held as floats, at twice its size,
  for the slices that a worker is at. That can exceed [the allowance for memory](census-memory.md#peak-memory).
- A block in stages touches an uncompressed file only as it unpacks, so `read_seconds` leaves that out.

## Through a death
With `--smooth 200` and cut 16,1,8,8, a machine was stopped silently after 5, 9 and 12 s of a run of 13
to 17 s. Each time only its 128 blocks were replayed, nothing was committed, and the catalog was the
same. The runs took 18.7, 14.8 and 17.0 s; the host was too busy to say what the death added.

With cuts 4,1,8,8 and 1,1,8,8 ghosts cross machines: for the first, about 1.2 MB a pass from each worker.
Stops after 9 and 10 s were replayed. But the log for replay holds 256 MB, and once it is over that,
recovery is by rollback, as we saw for a stop after 12 s. Committing whenever the log fills would cure
this, but at more than the 2% that `auto` may spend, so we left it. The limit has since been lifted:
see [census-death](census-death.md).

**A move that could gain nothing.** One undisturbed run copied all of its state, for 10 s, to move 77
blocks after the last swap. The gain of a [move](moving-blocks.md) had been reckoned from the
iterations left to the slowest block. But a move happens at the round of the furthest block, and
machines whose blocks share no link drift far apart. The gain is now reckoned from the furthest. On
this overloaded host, cuts that cross machines still draw a move now and then.
