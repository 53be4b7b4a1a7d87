# What a run of cells costs: cores on bit masks, and overlaps a vector at a time

2027-01-08

## The problem
From the candidates to the overlaps between snapshots, the census spent 1.4 ns on a cell. A prototype for one shape of block, with AVX-512 only and no messages,
needed 0.40, and we put the roofline at about 0.3. The synthetic ocean has a run of cores for every 72 cells, so that is 100 ns for a run against 22.
Reading the candidates once from memory takes 0.07 of it, at 1.6 bytes a cell.

Nearly all of this work is done for each run, and not for each cell. Two things made it slow. Lists of runs were merged one run at a time, so each step waited for
the one before. And every run went through loops whose ends cannot be predicted: over its cells, and over the runs of its row.

All figures are processor time on a Zen 5 under a load of 60 to 100, where the same loop varies by half from one second to the next. Those for a stage come from
`perf record` of a whole census, or from the best of 12 turns of a timer. The timers and three designs that lost are in commit 1f41a74b.

## The design
Lists of runs stay the form in which cells are labelled, since they serve any shape, any connectivity and any number of kinds.

1. **Cores come from bit masks** ([core_runs.cpp](../apps/census/analysis/core_runs.cpp)). A vector comparison gives a bit for each candidate, one instruction
   spreads those bits over the cells, and shifts find where runs start. A run's length and its first candidate are counts of bits.
2. **Runs are summed by length** ([cores.cpp](../apps/census/analysis/cores.cpp)). A counting sort groups them, and each length up to 16 has an unrolled loop.
   The cells of a run are still added from west to east, so catalogs keep every byte.
3. **One kernel finds all overlaps** ([overlaps.cpp](../libs/algorithms/components/overlaps.cpp)): between rows, between levels, across borders and between
   snapshots. It merges two lists a vector of runs at a time, and searches within a vector by permuting lanes. Corners need no second pass unless runs touch.
4. **Rows are joined first, into patches,** and the other axes then join patches. The search for borders rules out a run with two multiplications.
5. **The sums of eddies are two flat arrays,** and no longer a vector for each eddy.
6. **Runs are packed against the row before,** as at ab4366e7.

The order in which overlaps are found depends on the width of the vectors. Sets are numbered by their lowest members, and overlaps and contacts are sorted,
so no state or message depends on it.

## What each change gained

| change | measured on | before | after |
| --- | --- | --- | --- |
| cores from bit masks | ns a cell, 16 levels | 0.26 | 0.23 |
| sums by length | the same | 0.31 | 0.21 |
| the overlap kernel and patches, within a snapshot | the same | 0.47 | 0.24 |
| the overlap kernel, between snapshots | the same | 0.11 | 0.05 |
| flat sums | ns a cell in `malloc`, `free` and serializing, one level | 0.5 | 0.2 |
| packing against the row before | bytes for a run; ns to pack and unpack it | 3.8; 11.1 | 1.3; 9.1 |
| corners in the same pass | ns a cell to label waves with a connectivity of 3 | 0.42 | 0.21 |
| numbering sets without a branch | ns to label a run, one level | 8.3 | 7.7 |
| searching a vector four ways, and not two | the same | 7.8 | 7.3 |
| prefetching a curvilinear grid's moments 8 runs ahead, and not a band at once | ms in those sums, three runs | 104, 120, 107 | 48, 53, 56 |

These are the milliseconds that whole censuses spent in these stages, in three alternating runs of 884a657f and of this work, before the search went four ways.
The catalogs were the same to the byte. The cuts that are not given are the census's own.

| input | before | after | in the allocator, before and after |
| --- | --- | --- | --- |
| 4 x 16 x 2400 x 3600, `--smooth 8 --blocks 4,1,8,8` | 801, 778, 807 | 594, 602, 521 | 64; 63 |
| 32 x 1 x 2400 x 3600, `--smooth 8 --blocks 32,1,8,8` | 534, 511, 482 | 328, 353, 333 | 144; 76 |
| a curvilinear C-grid of 1.2 GB, `--smooth 8` | 253, 240, 304 | 168, 166, 174 | 29; 24 |
| 8 x 4 x 1024 x 1024, `--blocks 1,2,32,32` | 190, 181, 177 | 127, 149, 139 | 212; 213 |
| 4 x 3 x 2000 x 3000, in one block | 107, 99, 107 | 56, 59, 87 | 7; 5 |

**So the first of them went from 1.45 to 1.07 ns a cell, and misses the prototype's 0.40.** At its best, the timer gives 0.36 for the cores and their
sums, 0.17 for labels, 0.07 for the sums of components, 0.06 for overlaps, and 0.13 for packing. With AVX2 it gives 0.38, 0.17, 0.06 and 0.06.
On a day of real altimetry these stages are 1 to 2% of the run, before and after.

The library's `label` has the same kernel. It also selects cells on Highway, and prefetches them. These are ns a cell for 32 x 720 x 1440 floats, at 7dd1fa42 and now.
The components and their measures were the same to the byte.

| field | selecting | labelling | measuring |
| --- | --- | --- | --- |
| the waves of `bench/labelling_jobs.py`, in 16 blocks | 0.58; 0.45 | 0.35; 0.17 | 1.07; 0.44 |
| the same with a connectivity of 3 | 0.45; 0.44 | 0.41; 0.23 | 1.10; 0.49 |
| the same waves in 8,100 blocks | 1.27; 1.06 | 0.78; 0.66 | 0.72; 0.55 |
| noise, with a run for every 4 cells | 4.4; 4.4 | 11.3; 6.0 | 6.7; 5.5 |
| the same with a connectivity of 3 | 1.06; 0.92 | 12.3; 6.8 | 4.0; 4.0 |

A whole `bw.label` of those waves from memory took 6 ns a cell before, so most of its time is outside the labelling.

## What lost, and wrong guesses
- **A rank index on a bit mask,** in which each run finds its partner by counting bits, as the prototype does. We expected that to remove the waiting, and it did.
  But it took about 80 instructions for a run in each pass, and labelling went from 0.47 to 0.52 ns a cell. It also needed a second way for sparse lists.
- **Listing the starts of runs word by word,** four at a time, took 0.145 ns a cell. Gathering the bytes that have a start first takes 0.065 for the same steps.
- **Sums in vectors, in another order,** would save about 0.10 ns a cell, which is 2 to 4% of a census. That is too little to change the bytes of catalogs for.
- **Packing runs in planes of fixed width** takes 3.6 ns for a run, against 9.1, but 3.1 bytes against 1.3. It would save 0.08 ns a cell on one machine.
  Runs are most of what a census sends, and the smaller form was part of a change that took a census on 32 machines from 17.4 to 15.9 s. We did not compare the
  two on a network.
- **Prefetching candidates,** for a later run or for the next band, gained nothing that we could tell from the noise.
- **Highway alone made selecting cells slower,** from 0.50 to 0.85 ns a cell, until it prefetched the rows to come. The loop is bound by memory, and each
  mispredicted end of a run stops the reading.
- **AVX-512 is hardly quicker than AVX2** in the overlap kernel. It seems to wait on its chain of comparisons, but this machine has no counters to show that.

## What is left
No stage is over a fifth of the whole. In ns a cell, on the busy host: the sums of runs 0.19, the overlap kernel 0.14, the scalar passes of labelling 0.14,
packing 0.12, the sums of components 0.10, describing runs 0.10, and reading the candidates 0.07. We would try these next.

- Label each level while its runs are in the cache. Today a snapshot's runs are written to memory, and then walked about eight times.
- Sum by patch in vectors, as the prototype does. That removes both kinds of sums above and 12 bytes for each run, but changes the order of the sums.
- Pack no runs between snapshots of one machine. Segments of several snapshots would give that.
- Blocks of 32 x 32 cells spend more in the allocator than in these stages.
- NEON has the same source. [Its tests pass under QEMU](reviews/writer-and-kernels.md), but it was not timed.
