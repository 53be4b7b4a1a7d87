# The census on the grids of ocean models

2027-01-05

## The problem
The census refused 10 of the 11 real model outputs that were tried, since they are staggered or curvilinear.
[grids.md](../docs/spec/grids.md) defines what to do with them, to the bit. A curvilinear C-grid may take at most 1.3 times as long as a
rectilinear grid of the same size.

## The choice
**A model's grid is one more `Source`.** Its reader averages faces, applies the mask and rotates the components, and yields east and north
floats for any rectangle. It reads the one row or column that it needs beyond a block from the machine's chunk cache, so neither the plan
nor the ghost swap knows of it. Swapping faces as ghosts would have needed a wider layer, a second way to cross the seam, and the
geometry of the ghosts. The price is that a block's sides are rotated twice, once for its neighbors and once for itself.

One set of rules finds both kinds of input. What census.md accepts is marked as plain, and its cells are still used where they lie.
Columns that repeat at the seam are sliced off the variables at once, so nothing after that knows of them.

**Geometry is shared and lazy.** It takes 49 bytes and about 50 ns for each cell, nearly all of that in the 56 divisions of the definition's sines. The
grid maps shared memory before the workers are forked, and a worker computes a tile when it first needs it. There is no lock, since
its holder could be killed or stopped: a worker claims a tile, and one that has waited 20 ms for it computes the same bytes itself.

**Large grids are classified from a sample.** The *seam* is where the rows of a global grid close into a ring, and the *stagger* says whether
u and v lie on the cells or on their faces. These two and the check of latitudes are defined over all rows, which every machine
would read before any worker starts. The seam is taken from 32 rows unless between none and half of them close, and then from all. The
stagger's median is taken over 16 pairs of rows if the grid has more than 131,072 points, unless half of those points lack a position or disagree. A grid could be contrived on which that differs
from the definition. A bad latitude outside the sample is found when its tile is computed.

## The options for speed
The arithmetic is cheap. The cost is memory: each level reads 32 bytes of geometry for a cell, against 8 of input. These are samples of
`perf` in the functions named, at 4,000 a second, for 4 x 16 x 1024 x 2048 cells in blocks of 128 x 256 on a busy shared host, one run
each. A whole rectilinear run had about 8,500. The profiles were not kept.

| commit | change | rotating | W | labelling |
| --- | --- | --- | --- | --- |
| | rectilinear, for comparison | | 250 | 800 |
| cbb926c | the first version | 4,174 | 1,101 | 1,436 |
| 88488b9 | a byte for each cell had kept the rotation's loop from being vectorized | 1,260 | 1,007 | 1,460 |
| fe5561d | rows are made eight at a time, and not 256 | 1,277 | 1,054 | 1,466 |
| 2de67db | each smoothing pass prefetches one of the eight planes, which adds 200 to 400 to the smoothing | 867 | 473 | 1,308 |
| 16d888a | rotating in a second loop that skips land: **undone** in 25bdbd6, but W still skips land | 930 | 348 | 1,189 |
| ff66248 | huge pages; a run's area and position from 16 bytes a cell in one pass, and not from 40 in two | 1,019 | 432 | 1,338 |
| 38cd83f | rows go straight into the smoothing window, and prefetch the input's later rows | 964 | 359 | 990 |

The host's load moved these by a tenth or more between runs, so only the large steps are sure. Prefetching exactly the cells that are
candidates for an eddy's core (d6cda10) was no faster than prefetching below each run, and was undone.

These are whole runs on the 4.3 GB input, with 16 workers on an idle AMD EPYC of 32 cores. They give the median seconds, and the worst in brackets
([raw figures](../bench/model_grids/timings.csv)). e49c6d3 has neither ff66248 nor 38cd83f.

| commit | blocks | rectilinear | curvilinear C-grid | ratio |
| --- | --- | --- | --- | --- |
| e49c6d3 | 16,1,8,8 on 4 machines | 0.81 (1.02) | 1.24 (1.35) | 1.52 |
| e49c6d3 | left to the census | 0.61 (0.62) | 0.84 (0.97) | 1.38 |
| 0a0df51 | 16,1,8,8 on 4 machines | 1.17 (1.18) | 1.53 (1.63) | 1.31 |
| 0a0df51 | left to the census | 0.55 (0.64) | 0.84 (0.90) | 1.52 |
| 0a0df51, the C-grid with `--batch 16` | left to the census | 0.55 (0.64) | 0.78 (0.79) | 1.41 |

**So the target is missed.** The two commits ran on different hosts, and between them the reading of plain files changed too, which made
the rectilinear grid quicker in its own blocks and slower in the small ones. The better ratio in small blocks owes much to that. The
census now takes the deeper batches by itself on an uncompressed curvilinear grid with large blocks.

In the blocks that the census chose, a profile at 0a0df51 had about 3 s more of the processor than a rectilinear run's 7. About 1 s went to
clearing pages, far more than small pages had cost, perhaps because a virtual machine must first get huge ones from its host. About 0.6 s
went to the moments of the eddy-core cells, and 0.8 s to rotating. Small pages for wide blocks are the next thing to try.

### A second try
The kernels were then [written with Highway](census-speed.md#the-kernels-in-highway), which helped the rectilinear grid more. We also tried another
design: blocks so small that their geometry stays in the processor's cache, with all levels in one batch. These are two runs of each on one
machine, at b0ea0f5 ([raw figures](../bench/model_grids/trials.csv)).

| blocks | 1 level in a batch | 4 | 16 | rectilinear |
| --- | --- | --- | --- | --- |
| left to the census | 0.69, 0.68 | | | 0.42 |
| 16,1,8,4 | | 0.80, 0.82 | 0.81, 0.79 | |
| 16,1,8,8 | 0.93, 0.98 | 0.86, 0.88 | 0.90, 0.91 | 0.59 |

Deeper batches gain a tenth in small blocks, so all blocks now get them (7049fec), but small blocks lose more than that to their ghosts.
Workers that need the same geometry now divide it while their blocks are loaded, and do not wait for each tile in turn (b0ea0f5).

**The target is still missed**, and by more. At 2b966d8 the C-grid took 0.66 s (worst 0.71) against 0.38 in the census's own blocks, and 0.99 (1.19)
against 0.54 in 16,1,8,8 on four machines, each of which computes the geometry. That is 1.72 and 1.85 times. The target would allow 1.5 s more of the
processor. Averaging faces and rotating take 0.65 s, and a second pass over the input 0.2. The derivatives add 0.3, the moments 0.3, and fetching 48
bytes of geometry for each cell 0.5. Computing and mapping the geometry adds 0.05 s to the time of so short a run.

## Wrong guesses
- We expected the geometry of a small block to stay in the processor's cache from one level to the next. Small blocks were the slower:
  each row of each plane lay on a page of its own, and the sides of a block cost a cache miss for every nine cells.
- Several workers that asked for the same huge page at once could each have had one cleared, so pages are now claimed like tiles. We could
  not measure a gain from that.

## Against the reference
Every grid and layout of `reference/grid_fields.py`, the real files, and 400 random combinations of grid, storage, options and decomposition
([`model_grids.py`](../tests/soak/model_grids.py)) give the reference's catalog; the random ones also give its labels. Three things
turned up in the definition.

- The reference fails with an exception on `--ssh` with a mask of several levels, such as NEMO's `tmask`, which grids.md allows: it
  broadcasts the height over the mask's levels. The census uses the mask's first level.
- Plain input in centimetres keeps its catalog, as it must, so its `min_w` is 10,000 times and its vorticity 100 times those of the same
  file with `--stagger none`. The line that describes the grid says "left in centimetres".
- A file whose `u` names a 2-D latitude that varies along its rows, but no longitude, used to be refused. By grids.md it falls back on
  its nominal 1-D axes, which are wrong there. The census follows the definition, and its line warns that the axes are only nominal.
