# From stored bytes to candidates, closer to the roofline

2027-01-08

## The problem
A profile of the census of a plain NetCDF file gave 4.0 ns of processor time for a cell to the steps before labelling: 1.7 to
unpacking and marking land, 1.6 to eight passes of smoothing, 0.6 to the Okubo-Weiss parameter W and its moments, and 0.1 to listing
what to prefetch. A prototype for one shape and AVX-512 needed 1.2. Much of the unpacking was a second pass over every level, which
looked for land that xarray had written as a number. With `--ssh`, making the velocities took 3.2 ns more.

All figures are nanoseconds of processor time for a cell, with `--smooth 8` unless we say otherwise. The host is a virtual Zen 5
with two threads to a core, and its load was 50 to 200 on 32 cores. The same run varied by a quarter from one minute to the next.
So we ran the versions that we compared **at the same time on the same core**, on four cores, and give the user time of each of the
four. That makes all of them slower than on an idle host, but by the same factor. Figures of single functions are from `perf`, in
one or two runs each, and are good to about a fifth.

### The roofline
A pass of smoothing needs three additions, a fused multiply-add, a multiplication and two shifts for a vector. Four pipes do those
in 1.75 cycles, and 16 cells take 16 such passes, eight for each component. That is 0.5 ns at 3.5 GHz, or about twice as much while
the core's other thread is busy. The prototype's roofline of 0.28 has no multiplication and no shifts.

| stage | the prototype's roofline: AVX-512, AVX2 | before | after |
| --- | --- | --- | --- |
| unpack, mark land, and look for lost land | 0.07, 0.14 | 1.7 | 0.85, of which about 0.4 is waiting for input |
| eight passes, synthetic | 0.28, 0.56 | 1.3 | 0.8 to 0.95 |
| eight passes, on a file, where they also prefetch | | 1.3 to 1.6 | 1.0 to 1.4 |
| W and its moments | 0.12, 0.24 | 0.52 | 0.35 |
| velocities from a height | | 3.2 | 0.35 |

The synthetic generator is unchanged. It takes 0.9 to 1.0 of the 5.0 to 5.3 of a whole synthetic census.

## The options
### Each step's gain
The files have 2400 x 3600 cells in 8 x 8 blocks. Every catalog was the same to the byte.

| | float32 | packed int16 | synthetic |
| --- | --- | --- | --- |
| before | 6.08, 6.43, 6.53, 6.86 | 6.76, 6.57, 7.20, 6.57 | 5.87, 5.64, 5.71, 6.24 |
| no second pass (f8598559) | 5.79, 5.92, 5.82, 6.49 | 6.92, 6.41, 7.24, 6.90 | 5.56, 5.61, 5.63, 6.37 |
| smoothing with shifts (64253497) | 5.40, 5.52, 5.41, 5.79 | 6.51, 5.99, 6.89, 6.40 | 5.27, 5.26, 5.33, 5.94 |
| moments in batches (a76d603d), and unpacking in one pass | 5.50, 5.45, 5.71, 5.70 | 6.54, 5.93, 6.94, 6.23 | 5.36, 5.25, 5.32, 5.90 |
| the rest, to 66b80896 | 5.43, 5.18, 5.42, 5.55 | 6.34, 6.00, 6.82, 6.05 | 5.21, 5.24, 5.04, 5.97 |

The int16 file has a fill value of its own, and never had a second pass. The third step is within the noise of whole runs. By `perf`,
the moments fell from 0.14 to 0.08, and unpacking in one pass gained nothing that we could measure, since it waits for memory.

| other inputs | before | at 66b80896 |
| --- | --- | --- |
| float32, in the blocks that the census chooses | 5.87, 5.65, 5.96, 5.88 | 4.76, 4.54, 4.72, 4.69 |
| the same, `--smooth 0` | 4.59, 4.24, 4.47, 4.51 | 4.00, 3.56, 3.83, 3.59 |
| the same, `--smooth 2` | 4.93, 5.47, 5.42, 5.04 | 3.91, 4.38, 4.42, 3.89 |
| `--ssh` | 10.94, 11.25, 13.02, 10.71 | 6.50, 6.40, 7.90, 5.81 |
| a curvilinear C-grid of 1800 x 2400, in 8 x 8 blocks | 14.88, 14.40, 13.53, 13.43 | 13.13, 13.10, 12.26, 12.59 |
| blocks of 95 x 135 cells, `--smooth 3` | 7.27, 11.50, 7.79, 9.94 | 7.65, 10.41, 8.32, 8.43 |
| `--smooth 60`, in stages | 24.2, 29.4, 23.3, 24.8 | 22.9, 28.8, 23.7, 25.1 |
| float32 in 8 x 8 blocks, with the Highway kernels held to AVX2 | 7.73, 8.96, 9.02 | 6.96, 8.52, 8.20 |

### Lost land
The check needs each field's extremes, and the shapes of any square of nine cells that holds one. We considered reading a level again
whenever its range reaches the block's extremes so far. But that is always so for a block's first level, and so for every level of
a record that has only a few. Instead `ValueRange` also keeps the extremes of the cells that equal a neighbor in their row. If
those are not the level's extremes, no square holds an extreme, and the range says all that the second pass would find. That costs
0.14, and is done only for fields that can have lost land. Each kind of reader notes the values as they were stored, so staggered
grids and heights gain too. A level is still read again if it has a value past 1e30, or if it reaches an extreme and `--mask` may
remove that cell.

We compared the old and the new program on 400 random small files, with patches of land, masks, staggers, heights, chunks and blocks.
They gave the same catalog for 189, and refused the other 211 for the same reasons.

Before the job, the launcher looks for a patch in the first plane. It listed every step between neighbors, although it needs them
only once it has a patch. Without that list, the check's own code takes 6 to 7 ms where it took 31 to 49. It is still serial.

### Smoothing
These are eight passes in a loop of their own, the least of 300 runs, all sea and all coast:

| | AVX-512, rows of 468 | AVX-512, 1,818 | AVX2, 468 | AVX2, 1,818 |
| --- | --- | --- | --- | --- |
| four rows to a step, two unaligned loads | 1.24, 1.52 | 1.07, 1.35 | 1.89, 2.36 | 1.55, 2.25 |
| eight rows, the west by a shift, `vfixupimm` on coasts | 1.04, 1.21 | 0.88 to 1.05, 1.11 | 1.31, 2.51 | 1.26, 2.48 |
| the same in strips of 512 columns | 1.02, 1.21 | 0.82 to 0.95, 1.11 | 1.30, 2.50 | 1.27, 2.48 |
| the same in strips of 256 | 1.00, 1.22 | 0.83, 1.13 | 1.34, 2.54 | 1.28, 2.49 |
| **strips of 512, and the east by a shift with AVX-512** | 0.81, 1.15 | 0.71, 1.14 | 1.31, 2.54 | 1.26, 2.50 |

With AVX2 a coast is now a tenth slower, and open sea a fifth to a third quicker. Each group of columns keeps its land as one bit for
every four rows, so a pass tests a word, and the lists of stretches are gone.

We did not take two ideas of the prototype, and did not time them. Leaving out the multiplication by 1/8 saves one operation in seven,
but is exact only in a range of values, so it needs a test of every value and a second kernel. Keeping even and odd columns apart
saves one shift, but must part them again for W, and doubles the width of a coast.

### W
Picking the candidates in a loop of their own took W from 0.35 to 0.28. The moments are now summed over 2,048 cells of sea at a time,
and not over each row. That changes the order of float64 additions, but the order still depends only on the blocks, and not on the
instruction set. No catalog that we compared changed. We did not check the digest of the largest synthetic ocean.

### Other processors
The kernels' tests compare bits with the definition on every instruction set of x86. We also built them for NEON with GCC 12, and they
passed under QEMU. GCC could not compile an array of NEON vectors that had no initializer, so those now have braces.

## What failed, and wrong guesses
- **Sweeping several levels of a curvilinear grid in step** (04ecb47c) was to read its 32 bytes of metrics for a cell once for all
  of them. We expected a fifth. With `--batch 8`, two levels gained 2 to 7% in wide blocks and nothing in narrow ones, where four
  levels lost about 4%. Their line buffers probably take the room in the cache that the metrics were to have.
- **Larger batches** gained at most 5% on that grid, and lost 20 to 70% on a plain file with `--batch 8`.
- **Compressing into the source register**, to avoid a false dependency on AMD's processors, changed nothing that we could measure
  by itself. Neither did prefetching the candidates' buffer, or prefetching one line at a time in place of two.
- **Eight rows to a bit of the land mask** were no quicker than four.
- Without any prefetching, unpacking takes 1.6 and not 0.5 to 0.7.

## What is left
These steps gained a sixth on plain files, a tenth on a curvilinear grid and two fifths with `--ssh`, which is far from the
prototype. We would try next, in this order:
1. Unpack, note the range and mark land in one loop. They are three loops over the same rows, of 0.5, 0.14 and 0.13.
2. On a curvilinear grid, unpack faces inside `cell_velocities`, and compute the metrics in fewer bytes. Velocities, W and the
   prefetching of their metrics take about 2.5.
3. Copy the sides of a block without a miss in the cache for every row. Ghosts cost about 0.35 in 8 x 8 blocks.
4. The even and odd columns, for about 0.15.
