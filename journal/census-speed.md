# Making the census fast

2027-01-04

## The problem
Profiles showed that most of the census's processor time goes to one *sweep* over each slice of the ocean (one depth level of one
snapshot). The sweep unpacks u and v, smooths them, and computes the Okubo-Weiss parameter W. The definition fixes its arithmetic
to the bit, so we are free to change only the order of the work.

Unless we say otherwise, the figures are from a shared host whose 32 cores had a load of 25 to 60, so differences under a tenth
mean little. The versions were run alternately, with `--smooth 8`. A decomposition such as 4,1,8,8 counts the blocks along time,
depth, y and x.

## The options
### Each step's gain
We ran the file of 537 MB in one process, without the engine, taking all blocks through each step in turn. These are medians of seven runs.

| step | default decomposition, s | 4,1,8,8, s |
| --- | --- | --- |
| first version | 1.42 | 1.80 |
| no copy of the input (ec75dd9; see [census-memory](census-memory.md)) | 0.94 | 1.25 |
| prefetching, and `vfixupimm`, an AVX-512 instruction that replaces NaN (06cdc02) | 0.86 | 1.03 |
| rows of land skipped, eddy-core cells picked without branches (ade3681) | 0.85 | 0.92 |

### The test for land
All passes of the smoothing advance together, a row at a time, and each overwrites the row that it no longer needs. So there are
no tiles, no work is done twice, and only 19 rows of each component are live. Land is stored as NaN, and at first every pass
tested every cell for it. These are the times of eight passes over u and v alone, in ns for each cell:

| | rows of 272 | rows of 2,064 |
| --- | --- | --- |
| no test for land (the floor; wrong) | 1.50 | 2.60 |
| compare and blend, as the compiler writes it | 2.68 | 2.71 |
| **`vfixupimm`**, where there is AVX-512 | 1.92 | 2.55 |
| the same, two passes in one loop | 2.16 | 2.55 |

Long rows are limited by the second-level cache, and not by arithmetic. In the whole census `vfixupimm` gained 4 to 6% (the least
of 15 runs, on three inputs), so we kept it for the time being. Fusing two passes gained nothing, and was not kept.

### A mask of the coasts
Without AVX-512 the test for land took half of each pass, although most cells are far from any land. So we tried a mask that marks
each group of columns as all sea, all land or coast. These are eight passes over u and v along the synthetic ocean's coasts, in a
loop of their own on a busy shared host, in ns for each cell (median of 21):

| | AVX2, rows of 288 | AVX-512, 288 | AVX-512, 1,024 | AVX-512, 288, 17 passes |
| --- | --- | --- | --- | --- |
| test every cell, as above | 5.6 | 2.2 | 2.9 | 5.6 |
| add first, and again with tests if that gave NaN | 4.1 | 2.3 | 3.0 | 5.7 |
| a mask: skip land, and test only along coasts | 2.5 | 1.7 | 2.1 | 4.4 |
| the same, down all passes for one group of columns | 2.6 | 1.9 | 2.2 | 4.6 |
| **the same, four rows to a step** (a8b6e9f) | 2.7 | 1.7 | 1.8 | 3.4 |
| the same, with those rows kept in registers | 2.4 | 1.8 | 2.3 | 3.4 |

## The choice
We kept the three steps of the first table, and the mask with four rows to a step, which replaced `vfixupimm`. The field and the
catalog are the same to the byte with SSE, AVX2 (both under QEMU) and AVX-512.

The next table has whole jobs from launch to exit, before the mask, as the least, the median and the worst of five runs. "First"
is the census of 822bab4 ("Add the eddy census, its synthetic ocean and its catalog writers"), on the same engine as c593ed4. That
first version already had a single ghost swap, all passes in one sweep, and labels for runs of cells and not for each cell.

| input | machines x workers | first, s | c593ed4, s |
| --- | --- | --- | --- |
| 4 x 8 x 1024 x 2048, contiguous float32, 537 MB | 2 x 1 | 0.49, 0.59, 0.64 | 0.50, 0.53, 0.67 |
| the same shape in uncompressed chunks | 2 x 1 | 0.64, 0.82, 0.96 | 0.47, 0.54, 0.61 |
| as int16 in classic records | 2 x 1 | 0.45, 0.49, 0.65 | 0.42, 0.46, 0.52 |
| deflated, with noise, 318 MB | 2 x 1 | 2.08, 2.32, 2.42 | 1.22, 1.45, 1.54 |
| 4.3 GB from a file, 16,1,8,8 | 4 x 4 | 1.70, 1.93, 2.01 | 1.21, 1.33, 1.48 |
| the same size, synthetic | 4 x 4 | 1.10, 1.20, 1.44 | 0.70, 0.90, 0.99 |

The reference took 40.5 s to check the first of these, in one run, of which 25.9 s were in user code. The gains here are smaller
than those of the single steps above, probably because the engine lets one block finish and free its memory while others are still
loading.

The mask came later. On an idle AMD host, it took the 4.3 GB input with `--smooth 292` from 19.1 s (worst 21.3) to 14.0 s (worst
15.0), as the median of three, and the first job of the table from 0.45 to 0.41 s.

### Where the time went
Before the mask, the first job spent 29% of its time smoothing, 12% on W, its moments and keeping the candidate cells, 14% on
labels, and 10% on copying and unpacking. The rest was mostly page faults, mapping, and comparing snapshots. Start-up took 55 ms.
A deflated file spent nearly two thirds of its time loading, which is mostly inflating.

## Wrong guesses
- **We thought that a mask of the land, made once, would be wrong.** Smoothing a value of 3e38 overflows to NaN, and the
  definition then treats that cell as land. But smoothing can make new land only by overflow, which needs a value above 1e37. So
  the mask is right until it meets such a value, and after that every cell is tested for the rest of the slice.
- **Our first prefetching did nothing.** GCC saw a function with no effect, and removed the calls. The profile showed unpacking
  stalled as before, and there was no prefetch in the disassembly.
- **Prefetching the candidate cells for labelling** gained nothing that we could measure.

## The kernels in Highway
2027-01-05. The kernels were plain loops, compiled for each width of vector, and the compiler kept little in registers from one row to
the next. They are now written with Highway, a library of portable vector instructions (b4909fe). Smoothing keeps the four rows of a
step in registers, W and its candidates are found in one loop that skips land, and runs are picked without branches. A block's own
columns are aligned (c784781), and the smoothing asks for the next step's input a few cache lines at a time, because asking for a whole
row at once stalled the processor (7ac704e). No bit of a catalog changed, and a test compares all instruction sets.

The figures of the single steps were not kept. From 239ffc1 to 7ac704e, which also spans other work, the standard input went from 0.48
to 0.40 s and from 5.5 to 4.6 s of processor time, on an idle host with AVX2 ([raw figures](../bench/figures/census-reshaping.csv)).
[The page on windows' length](window-length.md#processor-time-for-a-cell) says where the time goes now.

We made two mistakes on the way:
- **The first version was twice as slow without AVX-512**, which our own host has. Highway 1.0 declares the table of its `Compress`
  inside the function, and GCC copied it to the stack in every call. We now keep that table ourselves (3ba79cc).
- **Prefetching missed the last cache line of most rows**, since input is rarely aligned. In blocks 256 cells wide, mending that took
  unpacking from 1,760 samples of `perf` to 1,214, in one run each on a busy shared host (9561186).
