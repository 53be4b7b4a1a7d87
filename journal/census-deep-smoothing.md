# Smoothing that reaches far beyond a block

2027-01-04

## The problem
Each pass of the census's smoothing reads one cell further from the block. For a few passes, the fastest plan is to swap a single
ghost layer that is `smooth + 1` cells wide. But every pass then works on that whole layer, so for many passes the cost grows with
the cube of `--smooth`, and the ghosts grow with its square. With blocks of 128 x 256 cells, 64 passes took 53 s, and a reviewer
measured 430 s for 200 passes. Blocks that are much narrower than the smoothing's reach have the same trouble, and their ghosts
outweigh the input.

The figures on this page are processor seconds (user and system) for the 4.3 GB input on 8 machines of 1 worker. They are single
runs on a shared host with a load of 40 to 80 on 32 cores, so differences under a fifth mean little. A decomposition such as
16,1,8,8 counts the blocks along time, depth, y and x, and a *slice* is one depth level of one snapshot.

## The options
The alternative to one wide layer is to smooth in *stages*, which has two parts.

- **A narrow layer is swapped several times,** and u and v are kept as floats between the swaps.
- **The slices are taken in batches,** up to 16 of them. With the swaps alone, the whole input would be kept as floats with
  ghosts, which by arithmetic is three times the size of int16 input. Slices are smoothed independently anyway, so batches cost
  only more rounds.

| `--smooth`, with `--blocks 16,1,8,8` | seconds, one layer | seconds, in stages | peak MB, one layer | peak MB, in stages |
| --- | --- | --- | --- | --- |
| 8 (one layer in both) | 8.6, 8.6 | 9.1, 7.9 | 2,775 | 2,771 |
| 64 | 52.6 | 36.6 | 3,519 | 2,260 |
| 200 | about 430 | 108, 106 | | 2,431 |
| 8, with `--blocks 1,1,64,64` | 135 | 69 | 4,835 | 3,124 |

The catalogs for 8, 24 and 64 passes were the same to the byte either way. Memory is the sum of each process's peak resident size,
including the mapped file. In the last row, half of the time goes to mapping and unmapping short rows.

We also tried three widths for the narrow layer:

| width of the narrow layer, for `--smooth 97` | 17 | 25 | 49 |
| --- | --- | --- | --- |
| seconds, two runs | 42.5, 50.3 | 51.1, 51.2 | 63.1, 55.1 |

## The choice
The census keeps its single layer if that is at most 48 cells wide and adds at most three quarters to a block's size, or if all
ghosts together are under 2 million cells. Otherwise it smooths in stages (`apps/census/analysis/stages.hpp`), with a layer 17
cells wide.

### When a machine dies
With `--smooth 200` and `--blocks 16,1,8,8`, we made a machine hang after 5, 9 and 12 s of a run that takes 13 to 17 s. Each time
only its 128 blocks were replayed, nothing was committed, and the catalog was the same. The runs took 18.7, 14.8 and 17.0 s, but
the host was too busy for us to say what the death added.

With `--blocks` 4,1,8,8 or 1,1,8,8, ghosts cross between machines. With the first, each worker sends about 1.2 MB for each pass.
Hangs after 9 and 10 s were recovered by replay. But the replay log held only 256 MB, and once it overflowed the recovery was a
rollback, as we saw for a hang after 12 s. Committing whenever the log fills would have cured that, but would have cost more than
the 2% of the run that `--commit auto` may spend, so we left it. The limit on the log has since been lifted: see
[census-death](census-death.md).

## Wrong guesses
- We began with a layer up to 33 cells wide, which the rows for 64 and 200 passes above used, because we expected the copies
  between swaps to dominate. They do not.
- We began with up to 64 batches, in order to stay in the processor's cache. We went down to 16, because a round can cost
  milliseconds between machines, and saw no rise in processor time.
- **We estimated the gain of a [move](moving-blocks.md) from the iterations that the slowest block had left.** One run without
  faults spent 10 s copying all of its state, in order to move 77 blocks after the last swap, when there was nothing left to gain.
  A move happens at the round of the *furthest* block, and machines whose blocks share no link drift far apart. The gain is now
  estimated from the furthest block. On this overloaded host, decompositions whose ghosts cross machines still cause a move now
  and then.

## What remains
- If a block has only one slice, there is only one batch, and int16 input is held as floats, at twice its size, for the slices
  that a worker is working on. That can exceed [the target for memory](census-memory.md#peak-memory).
- A block that smooths in stages touches an uncompressed file only as it unpacks the cells, so `read_seconds` leaves that time out.
