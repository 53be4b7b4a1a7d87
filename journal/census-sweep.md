# The census's kernels reach the prototype, and the census still misses its target

2027-01-08

## The problem
A synthetic cell was to be 2.3 times as fast as at 7dd1fa42, and [a fresh host of 32 cores showed 1.07](after-the-watchers.md). There a cell cost 9.4 ns of processor time,
against about 5 on single cores of the host on which we work. A prototype for one shape and AVX-512 had far quicker kernels than the product.

### The 9.4 ns did not come back
On our own host, a virtual Zen 5, we ran 96 snapshots of the full size on all 32 cores, through a silent death. In one run each, a cell cost 6.0 ns at 7dd1fa42 and 5.3 at 2a8aa0ac.
One core needed 4.3 and 3.2, and two minutes later the same core needed 4.4 for 2a8aa0ac. The profile had the same shape on one core and on 32: smoothing took 22 and 23%.
The system took 6.5%, and spinning did not show. In a loop of vector additions on all 32 cores, two ran at half the rate of the others, and other cores do at other times.
So virtual cores share real ones, also with other tenants, and the number of instructions matters more than their latency.

That explains 3.2 against 5.3, but not 9.4. We guess that the fresh host has an older processor. Nobody had recorded its model. It is a Zen 3: see [the second round](#a-second-round-on-zen-3).

## The result
These are processor nanoseconds for a cell of `--synthetic 10,42,2400,3600 --seed 5 --blocks 10,1,8,8 --smooth 8`, counting all processes. We tuned on another seed.
The three builds ran at the same time on one core, on four cores, while the host's load was over 60. All catalogs were the same to the byte.

| | 7dd1fa42 | 2a8aa0ac | now | times as fast as 7dd1fa42 |
| --- | --- | --- | --- | --- |
| AVX-512 | 5.47, 5.32, 5.58, 5.45 | 4.65, 4.47, 4.64, 4.54 | 3.89, 3.55, 3.69, 3.54 | **1.49** |
| the Highway kernels held to AVX2 | 6.99, 7.11, 6.88, 7.13 | 6.04, 6.26, 5.99, 6.25 | 5.10, 5.17, 5.12, 5.24 | **1.36** |
| 96 snapshots of one level | 7.86, 7.84, 7.76, 7.53 | 6.20, 5.97, 6.00, 5.52 | 4.77, 4.83, 4.84, 4.40 | 1.64 |
| `--smooth 2`, in the census's own blocks | 4.66, 4.37, 4.46, 4.64 | 3.61, 3.32, 3.50, 3.46 | 2.89, 2.71, 2.83, 2.80 | 1.61 |
| `--smooth 0` | 4.20, 4.19, 4.27, 4.40 | 3.29, 3.23, 3.23, 3.38 | 2.58, 2.76, 2.60, 2.64 | 1.61 |
| `--smooth 30` | 12.4, 12.3, 13.2, 12.9 | 10.4, 10.2, 11.2, 10.9 | 8.9, 8.9, 9.6, 9.2 | 1.39 |
| `--smooth 60`, in stages | 23.1, 24.7, 22.9, 23.7 | 18.2, 20.3, 18.2, 18.8 | 16.7, 18.7, 16.4, 16.7 | 1.38 |
| blocks of 32 x 32 cells | 35.2, 39.9, 41.0, 37.4 | 35.2, 32.7, 38.8, 33.5 | 31.8, 30.1, 34.7, 30.0 | 1.21 |

The stages are from one profile for each instruction set, with the three builds again on one core. The host was busier for AVX2. The prototype ran in another minute, beside two censuses that then cost 5.5 and 3.7.

| stage | roofline: AVX-512, AVX2 | AVX-512: 7dd1fa42, 2a8aa0ac, now | AVX2: the same | the prototype |
| --- | --- | --- | --- | --- |
| finding land, and now also deinterleaving | 0.07, 0.14 | 0.18, 0.14, 0.16 | 0.29, 0.25, 0.32 | 1.25 to 1.71 for these three |
| eight passes of smoothing | 0.28, 0.56 | 1.15, 0.87, 0.65 | 1.94, 1.77, 1.42 | |
| W, its moments and the candidates | 0.12, 0.24 | 0.44, 0.36, 0.40 | 0.79, 0.68, 0.64 | |
| runs, labels, sums and overlaps | about 0.3 | 1.0, 0.61, 0.48 | 1.2, 0.75, 0.68 | 0.49 to 0.61 |
| packing and unpacking runs | | 0.09, 0.10, 0.08 | 0.11, 0.11, 0.10 | none |
| copying and clearing, now mostly of ghosts | | 0.40, 0.39, 0.22 | 0.51, 0.51, 0.27 | none |
| the generator, without its scenes | | 0.73, 0.71, 0.54 | 1.15, 1.15, 1.04 | none |
| the system, the allocator, the engine and all else | | 1.3, 1.1, 1.0 | 1.8, 1.6, 1.4 | none |
| in all | | 5.29, 4.32, 3.49 | 7.78, 6.79, 5.85 | |

W now includes writing the candidates to memory, which was a copy before. **The analysis itself takes 1.7 ns, as the prototype does.** But the target allows 2.3 for everything,
and the generator, the ghost swap and the rest take 1.8 by themselves.

**The roofline is too low.** It counts four arithmetic operations a cycle. Our bare mix of instructions for smoothing, with no dependencies and all data in the nearest cache,
takes 1.45 cycles for a vector at best, and its median was 1.5 in one run and 2.5 in another. The real kernel takes 1.9 on open sea on a quiet core, and as much in rows of 1,920 cells.

## The design, and what each change gained
Each figure compares two builds that ran together, in one profile, so it is good to about a tenth of itself.

| change | before | after |
| --- | --- | --- |
| **Columns are deinterleaved** for the passes, and only the last pass divides. We did not time the two apart | 0.92, and 0.13 to find land | 0.71, and 0.16 |
| With AVX2, a group is four vectors and not two | 1.38 | 1.29 |
| The rows of a pass no longer lie 4 KiB and one line apart (the whole sweep, at best) | 1.68 | 1.63 |
| The rows past a block's reach are no coast, and there is no queue of prefetches (the same) | 1.64 | 1.61 |
| **Candidates are written where they stay**, in bands (all copying) | 0.19 | 0.12 |
| Moments are plain sums, and are made again around the mean only if they would cancel | 0.09 | 0.06 |
| The loop of W is unrolled three times | 0.42 | 0.38 |
| **Runs are found among the candidates**, by comparing their places, and not on masks of all cells | about 0.15 | 0.10 |
| **Each run has a lane**: the products of eight runs are transposed and added from west to east, so the sums keep their bits | 0.13 | 0.08 |
| An eddy's sums are one vector | 0.085 | 0.076 |
| **Overlaps are searched one way**, and the other way only if a run has a second partner. The library's `label` has the same kernel | 0.10 | 0.056 |
| Packed runs are in two streams, so unpacking has no branch. A run without a model takes a byte or two more | 0.045 | 0.033 |
| **The generator sums vortices in registers**, and has no canvas | 0.60 | 0.53 |
| It keeps its ground by columns of squares, and prefetches the coasts | 0.55 | 0.48 |
| With AVX2, it skips half tiles and tests no columns | 0.95 | 0.85 |
| Its scenes use the processor's own rounding (one level) | 0.35 | 0.19 |
| Scratch comes from the worker's cache of buffers (the allocator) | 0.13 | 0.10 |

Deferring the divisions of P passes is exact if every value is 0, or between 2^(3P - 126) and 2^62. The search for land checks that. At the first value outside,
the rows in the buffer are divided by what they owe, and the level goes on with a division in each pass. So nothing is read twice. Over 20 passes always divide.

## Checks
- The kernels' tests compare bits with the definition on four instruction sets of x86, and passed for NEON under QEMU. NEON was not timed. A new test lets values drift across both limits above.
- 300 random censuses, of 3 to 2,600 columns, with random blocks, thresholds and up to 60 passes, gave the catalogs of 7dd1fa42 to the byte. Of those, 192 had eddies. `synth` wrote the same cells for all.
- The 96 snapshots of the full size gave the catalog of 7dd1fa42 to the byte, with 3,595,762 eddies. The moments of W changed their order again, and we did not run all 1,024 snapshots.

## What failed, and wrong guesses
The first four are in commit af14b4ca, behind macros.

- **Adding two neighbors with a fused multiply-add,** as the prototype does, balances the pipes. It gained 6% with AVX2 in a loop of its own, and nothing in a sweep.
- **Shifting by a blend of two loads** with AVX2 gained nothing: 1.16 against 1.15.
- **Computing W in two loops** gained 5 to 13% of it with AVX-512, and lost 8 to 13% with AVX2. **Overlapping its iterations by hand** lost 18% with AVX2.
- **One index for all rows,** in place of ten moving pointers, made smoothing two fifths slower. **Strips of 256 columns** made it a seventh slower. GCC's `-fschedule-insns` changed nothing.
- **Prefetching** the long ghosts, the room for runs, or the first pass of labelling only moved the time.
- We expected the generator to fall to 0.2. Its tiles cover each vortex about 2.5 times, and a block's sides are painted twice.
- We expected small batches to keep candidates in the cache. With all 64 blocks on one worker, batches of 1, 3 and 7 levels cost 4.20, 3.98 and 3.86, since each opening of a block finds its data cold.
- We suspected that the host keeps loads from passing stores. A test showed that it does not.
- A `std::array` of vectors with braces, which GCC needs for NEON, made it clear 512 bytes for every eight runs. `Registers` has no such cost.

## A second round, on Zen 3
The fresh host is an EPYC of family 25, model 1, with AVX2 only. There the sliding census cost 8.2 ns a cell against 10.0 at 7dd1fa42, and the target is 4.3. **We gained 11%, and still miss it.**
These are processor seconds on 8 machines of 4 workers, through a silent death, in alternating runs. The catalogs were the same to the byte.

| | db21f8c6 | 3997abfe |
| --- | --- | --- |
| 64 snapshots of 42 levels: user | 180, 184, 178 | 161, 169, 158 |
| the system | 13.7, 15.1, 15.0 | 14.4, 14.3, 14.9 |
| nanoseconds for a cell, user and system | 7.8 + 0.6 | 6.9 + 0.6 |
| 1,024 snapshots of one level: user | 84, 89, 82 | 81, 81, 80 |
| their wall time | 3.99, 4.38, 3.98 | 4.06, 4.18, 3.99 |

The host is unsteady: one build took 135 and 182 s within a minute. Most of the system's time is probably the start. On our own host a worker has 72,000 page faults in its first four snapshots, and 560 in each later one.

| stage | share before, after | instructions for 32 cells: before, after |
| --- | --- | --- |
| smoothing | 27.3, 29.0% | 602 after |
| the generator's painting | 17.3, 14.2% | 405, 277 |
| W and its moments | 11.7, 12.3% | 215, 211 |
| finding land | 6.0, 6.4% | 123 |
| runs and their sums | 5.9, 5.1% | 116 before the last two changes |
| labels, overlaps and packing | 9.5, 9.4% | not counted |
| copying and clearing | 5.3, 5.3% | not counted |

**Why the target resists.** A cell needs about 1.7 vectors in the first seven passes, with ghosts and padding, and each takes three additions, for which a core has two units. If two virtual cores share a real one at about 3.25 GHz,
which we assume, that alone is 1.55 ns. We measured 1.8 to 2.1. The generator and the kernels up to the runs, in a loop with no engine and no labelling, took 6 to 7 ns on all 32 cores.

Each change was measured by itself, on our own host with AVX2 unless it says Zen 3.

| change | before | after |
| --- | --- | --- |
| Vortices that stand still are dropped, which changes no bit (that loop, ns) | 3.91 | 3.81 |
| A stroke covers only the chord of its disc, and a block's sides are painted in units of 8 columns (the same) | 3.81 | 3.77 |
| Open sea has a loop of its own, and fewer discs are searched (instructions) | 335 | 277 |
| W tests for land once in 16 cells, and a blend is in assembly, since GCC 12 compares its mask again (that loop) | 3.77 | 3.71 |
| **Ghosts are read straight into their messages** (copying, and then the allocator, ns) | 0.156, 0.19 | 0.119, 0.17 |
| The sums of runs transpose within halves of vectors (Zen 3, ns) | 0.24 | 0.15 |
| The numbers of picked lanes come from the table, with no shuffle (Zen 3, ns) | 0.26 | 0.245 |
| A join unpacks all blocks into the same room, with one table for each byte (ns) | 0.076 | 0.055 |

`read_seconds` now counts the wait for one cell of each level, and no longer the copying of a block's sides. 150 more random censuses gave the catalogs of 7dd1fa42 to the byte, and `synth` its cells.

### What failed on Zen 3
The first three are in commit 8aadbabf behind macros, and the fourth is in eca533e6.

- **Additions as fused multiply-adds** made smoothing 8 to 15% slower, though they should balance the units. We guess that the registers have too few ports.
- **Strips of 256 or 128 columns** lost 2 and 10%. We had expected two threads to overflow the nearest cache.
- **Prefetching** a pass's oldest rows lost 2%.
- **Shifting by blends of loads,** with or without a general register for the seam, seemed to gain 6% in one series. In another order it gave a median of 6.80 ns against 6.86, so the shorter code stays.
- **Batches** of 1, 2, 4 and 7 levels, run at the same time, took 64, 64, 62 and 61 s. One after another, they had seemed to favor 1 by a tenth.
- **Huge pages** for the whole heap saved 0 to 4% of the user's time, and took the system's from 3.6 to 9 s in a job of 60.
- We expected 27% fewer strokes to make painting a fifth quicker. It gained 7%, since the strokes were under half of its instructions, and chords cost nearly what they save.

## What is left
- The generator could paint its own ghosts, as the readers of files now read theirs. We estimate a tenth. We did not do it, since [the definition](../docs/spec/census.md#sizes) fixes the cuts so that ghosts are swapped.
- Two passes of smoothing in registers would save a fifth of their instructions, or about 4% of a census.
- The scalar passes of labelling, and packing, are 3% each.
