# A long axis goes by in windows

2027-01-05

> **Replaced in part.** The rules for the size of a window and of a batch were changed [on one host](window-length.md) and [on machines of few cores](windows-by-cores.md).

## The problem
At 19c4ca3 the census needed 0.17 to 1.2 times its input in memory, or about 500 GB for the full 3 TB. It never
committed under `--commit auto` either, because its state was always too large to be worth saving. Trials from outside found
the cause: the threshold was one merge over all snapshots, so every block kept its candidate cells until the last block had
been read. But sigma, from which the threshold comes, belongs to one slice (one level of one snapshot), and only the tracks tie one snapshot to the next.

## The options: what a window is to the engine
| option | verdict |
| --- | --- |
| The engine keeps all 65,536 blocks, and those outside the present window idle | Not built. Every block takes part in every round, so the 128 windows of the full size would cost some 10^9 empty steps, and the block tables would still grow with the input |
| **The engine knows only the blocks of one window, and an id stands for other cells in each** (5ad940e) | Links, merges, placement, replay and checkpoints work unchanged. The plan gains one kind of loop |
| State beyond memory goes to disk, and the plan stays as it was | Measured against windows in [the page on memory](memory.md#windows-against-spilling) |

The price of the choice is that the last window may have blocks without cells. We first meant to skip their callbacks, but then a
merge needs a neutral value and a message can go to a block that never reads it. So their callbacks run, with empty bounds.
Reading a block's cells outside the loop is refused, since it would quietly give the first window alone.

## Checkpoints between windows
A checkpoint is agreed as a round number, but nobody knows in which round a window will end if the plan has a loop that runs until
it is quiet. Our first design let each worker run to the end of its window and only then answer the coordinator. We saw before
building it that this deadlocks: a worker that has stopped at the end of one window holds up a worker that is already in the next.

Instead, workers answer at once with their furthest round, as before, and every round that ends inside a window is taken to mean the
last round of that window. Workers report the real number when they get there. No block waits unless the coordinator is a whole
window late. The first version reported that number for every checkpoint. The extra message changed the order of events in every
simulated job and broke two stories with fixed seeds, so it is now sent only between windows (2c59a21).

The cost of such a checkpoint is estimated from the size of the last one, and they may take a tenth of the run. The first is taken whatever it costs.

## Merges along axes
They are rounds like any others: a fixed tree up to each group's first block, and down again. They have no schedule, so the
coordinator is not involved. The way down is taken even if only the first block wants the result, or in a loop the leaves could run
ahead without limit. Sigma is now summed along that tree, and not from left to right. That can change the last bit of a float64, but
the catalog of the full size, with its 43,008 slices, stayed the same to the byte.

## The census
Inside a window the census takes a **batch** of a few levels at a time, from reading to the runs of eddy-core cells. The sums over
a local component (a block's part of an eddy) are still made once, over all its levels, so neither windows nor batches change a
bit of the catalog. Tracks are resolved by pointer jumping among the blocks that collect the snapshots, in log2 of the window's
length rounds.

**We ran the full size on one host** of 32 cores, synthetic, with `--memory 32G`, at b5ec3fd, once. It took 360 s, with a peak of 3.4 GB, and 127
commits in 128 windows. The catalog has 39,558,295 rows and the same SHA-256 as on 256 machines at 19c4ca3, `fdb36a60f52be31e`.
At 1f3eea4, after the changes below, it took 203 s, with the same peak and the same digest. The logs of these two runs were not kept.

### How large a window and a batch should be
These runs had contiguous input of 11 GB (16 x 10 x 2400 x 3600), `--blocks 16,1,8,8`, 16 workers on an idle host, at 576c9f5. Each cell has the
seconds of two runs. [`window-sizes.csv`](../bench/figures/window-sizes.csv) has a second shape, and the processor's time.

| snapshots in a window | 1 level in a batch | 2 | 5 |
| --- | --- | --- | --- |
| 1 | 2.39, 2.40 | 2.31, 2.38 | 2.45, 2.36 |
| **4** | **1.87, 1.81** | 2.05, 2.11 | 2.80, 2.78 |
| 16 | 2.15, 2.04 | 2.78, 2.68 | 6.23, 5.22 |

The design had asked for windows as large as memory allows. On one host that is the slowest choice, because touching a fresh page
costs more than analysing it. So a window is as *short* as keeps the workers busy: one snapshot for every four workers.

**That was wrong for a network.** On 16 separate machines of 2 cores it put each snapshot on two machines, so that every batch paid
three round trips. A reviewer measured 3.5 to 3.7 s for a census that had taken 1.6 to 1.7 s at 19c4ca3. Since 7876759 a window there
holds whole snapshots on each machine and takes a second or two, and batches are large if there are too few snapshots for that.
That brought it to 3.0 s, and the rest is discussed [below](#what-else-the-batches-cost). [The interim audit](reviews/interim-audit.md) has the later figures.

### What else the batches cost
- **Blocks now wait for each other in every batch**, so the busiest worker sets the pace. With the default decomposition it had 1.27 times the
  mean load. Placing the heaviest blocks first brought that to 1.15 (7876759; one run each on a busy shared host).
- **Workers spun while they waited.** They no longer do after a long callback (b5ec3fd). That saved about 1 s of 20 s of processor
  time, and changed neither the census's wall time nor that of the drills beyond their noise
  ([`windows-spinning.csv`](../bench/figures/windows-spinning.csv)).
- **Joining the rows of several chunks** before the sweep took 8% of the processor. The sweep now reads each where it lies (f1d3a4b).
- **Copying uncompressed input** into the shared chunk cache made the first version slower than 19c4ca3: 1.64 to 1.82 s against
  1.24 to 1.41 s with the default decomposition. Input that is in the page cache is now mapped again (752f61a).
- **The synthetic ocean computed its fixed background twice for every batch**, which took a census of 93 GB from 8.4 s to 14.4 s (f40d75b). We had
  tuned on files and missed it. Each worker now keeps the background of its blocks (7f35324).

### Beside 19c4ca3
These runs had uncompressed input in the page cache, `--smooth 8`, and 16 workers unless we say otherwise, on an idle host of 32
cores. The two commits ran in turn, three times each, and all catalogs had the same bytes. Seconds are medians, with the worst run
in brackets ([raw figures](../bench/figures/windows-against-19c4ca3.csv)).

| | 19c4ca3, s | 1f3eea4, s | 19c4ca3, processor ns for a cell | 1f3eea4 |
| --- | --- | --- | --- | --- |
| 11 GB file (16,10,2400,3600), default decomposition | 1.27 (1.47) | 1.45 (1.63) | 12.0 | 11.4 |
| 11 GB file (16,10,2400,3600), 16,1,8,8 | 1.68 (1.88) | 1.81 (2.04) | 15.4 | 15.1 |
| 11 GB file (16,10,2400,3600), 1,1,8,8 | 2.78 (2.92) | 2.08 (2.15) | 19.9 | 16.5 |
| 11 GB file (16,10,2400,3600), 16,1,8,8, 4 machines | 1.67 (1.72) | 1.73 (1.78) | 14.7 | 15.5 |
| 4.3 GB file (16,16,1024,2048), default decomposition | 0.59 (0.62) | 0.49 (0.50) | 12.3 | 10.8 |
| 4.3 GB file (16,16,1024,2048), 16,1,8,8 | 0.78 (0.79) | 0.97 (0.99) | 17.5 | 18.1 |
| 4.3 GB file (16,16,1024,2048), 1,1,8,8 | 1.27 (1.46) | 1.02 (1.02) | 26.2 | 19.5 |
| 4.3 GB file (16,16,1024,2048), 16,1,8,8, 4 machines | 0.82 (0.84) | 0.93 (0.99) | 18.9 | 18.3 |
| 4.3 GB file (16,16,1024,2048), one worker | 4.76 (4.88) | 4.05 (4.16) | 9.0 | 7.7 |
| synthetic 93 GB (64,21,2400,3600), 64,1,8,8, 8 machines of 3 workers | 7.23 (10.19) | 9.04 (9.27) | 12.1 | 13.3 |
| the same, and a machine hangs after 5 s | 9.19 (10.55) | 11.19 (11.33) | 13.1 | 13.5 |

So on input that fits in memory and needs no inflating, windows are no gain in time: they win where the blocks do not divide the time axis, and lose up to
a quarter elsewhere. The processor's time is about the same or less, so the loss is time in which workers wait: for each other in every
batch, and for the collectors at the end of every window. Overlapping the end of one window with the start of the next is the design to
try next. What windows buy is memory that does not grow, and a commit to resume from.
[A later page](window-length.md) found other causes of that loss, and removed them.

## A target that is missed: 7 ns for a cell
The kernels alone, on cells that are already in the processor's cache, take 6.0 ns for a cell with AVX2 on a busy shared host: 4.9 for
the sweep with eight passes of smoothing, 0.6 to pick the eddy-core cells and 0.5 to label them. Smoothing is over a third of that, and the rest
is spread over six loops. A shortcut for building the mask of open sea gained under 1%, and was dropped without being committed. So the target
leaves about 1 ns for reading, ghosts and everything else, and the whole census takes 8 to 20 ns, as the table above shows.
