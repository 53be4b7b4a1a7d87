# Making the census fast

**Problem.** Most of the census's processor time goes to one *sweep* over each slice of the ocean,
which unpacks u and v, smooths them, and computes the Okubo-Weiss parameter W. Its arithmetic is fixed
to the bit by the definition, so only the order of the work is free. *Desk size* is 4.3 GB, and a *cut*
such as 4,1,8,8 counts blocks along time, depth, y and x.

All figures are from a shared host whose 32 cores had a load of 25 to 60, so differences under a tenth
mean little. Versions were run in turn, with `--smooth 8`.

## Whole jobs
Launch to exit, as least, median and worst of five. "First" is the census of 822bab4, "Add the eddy
census, its synthetic ocean and its catalog writers", on the same engine as c593ed4 beside it. It
already had the single ghost swap, all passes in one sweep, and labels for runs of cells rather than for each cell.

| input | machines x workers | first, s | c593ed4, s |
| --- | --- | --- | --- |
| 4 x 8 x 1024 x 2048, contiguous float32, 537 MB | 2 x 1 | 0.49, 0.59, 0.64 | 0.50, 0.53, 0.67 |
| the same shape in uncompressed chunks | 2 x 1 | 0.64, 0.82, 0.96 | 0.47, 0.54, 0.61 |
| as int16 in classic records | 2 x 1 | 0.45, 0.49, 0.65 | 0.42, 0.46, 0.52 |
| deflated, with noise, 318 MB | 2 x 1 | 2.08, 2.32, 2.42 | 1.22, 1.45, 1.54 |
| desk size from a file, 16,1,8,8 | 4 x 4 | 1.70, 1.93, 2.01 | 1.21, 1.33, 1.48 |
| desk size, synthetic | 4 x 4 | 1.10, 1.20, 1.44 | 0.70, 0.90, 0.99 |

The reference took 40.5 s to check the first of these (one run; 25.9 s of it in user code).

## Step by step
The 537 MB file in one process that runs each step for all blocks in turn, without the engine. Medians
of seven. The gains are larger than above, probably because the engine lets a block finish, and free
its memory, while others still load.

| step | default cut, s | 4,1,8,8, s |
| --- | --- | --- |
| first version | 1.42 | 1.80 |
| no copy of the input (ec75dd9; see [census-memory](census-memory.md)) | 0.94 | 1.25 |
| prefetching, and `vfixupimm`, an AVX-512 instruction that replaces NaN (06cdc02) | 0.86 | 1.03 |
| rows of land skipped, cores picked without branches (ade3681) | 0.85 | 0.92 |

## The sweep
All passes advance together, a row at a time, each writing over the row that it no longer needs. So
there are no tiles, no work is done twice, and 19 rows of each component are live. Land is NaN and is
tested on every pass. We thought that a mask of land made once would be wrong (but see
[below](#charting-the-coasts)): smoothing 3e38 overflows to NaN, and the definition then treats that
cell as land. Eight passes of u and v alone, in ns for each cell:

| | rows of 272 | rows of 2,064 |
| --- | --- | --- |
| no test for land (the floor; wrong) | 1.50 | 2.60 |
| compare and blend, as the compiler writes it | 2.68 | 2.71 |
| **`vfixupimm`**, where there is AVX-512 | 1.92 | 2.55 |
| the same, two passes in one loop | 2.16 | 2.55 |

Long rows are bound by the second-level cache, not by arithmetic. In the whole census `vfixupimm` gave
4 to 6% (least of 15 runs, on three inputs), and stayed. Fusing two passes gave nothing, and did not go in.

Our first prefetching did nothing: GCC saw a function with no effect and dropped the calls. The profile
showed unpacking stalled as before, and the disassembly had no prefetch in it.

The field and the catalog are the same to the byte with SSE, AVX2 (both under QEMU) and AVX-512.

## Where the time goes now
For the first job above: smoothing 29%; W, moments and keeping candidates 12%; labels 14%; copies and
unpacking 10%; the rest is mostly page faults, mapping, and comparing snapshots. Start-up is 55 ms.
A deflated file spends nearly two thirds of its time loading, which is mostly inflating.

## Charting the coasts
Without AVX-512 the test for land was half of a pass, and most cells are far from any. So we tried a *chart*, which
marks each group of columns as all sea, all land or coast. Eight passes of u and v over the
synthetic ocean's coasts, in ns for each cell, in a loop of their own on a busy shared host (median of 21):

| | AVX2, rows of 288 | AVX-512, 288 | AVX-512, 1,024 | AVX-512, 288, 17 passes |
| --- | --- | --- | --- | --- |
| test every cell, as above | 5.6 | 2.2 | 2.9 | 5.6 |
| add first, and again with tests if that gave NaN | 4.1 | 2.3 | 3.0 | 5.7 |
| a chart: skip land, and test only along coasts | 2.5 | 1.7 | 2.1 | 4.4 |
| the same, down all passes for one group of columns | 2.6 | 1.9 | 2.2 | 4.6 |
| **the same, four rows to a step** (a8b6e9f) | 2.7 | 1.7 | 1.8 | 3.4 |
| the same, with those rows kept in registers | 2.4 | 1.8 | 2.3 | 3.4 |

So a mask made once can be right after all. Smoothing makes new land only by overflow, which takes a value above 1e37;
once the chart has seen one, every cell is tested for the rest of that slice. `vfixupimm` went out.

On an idle AMD host, desk size with `--smooth 292` went from 19.1 (21.3) s to 14.0 (15.0), as median (worst) of three, and the
first job above from 0.45 to 0.41. Prefetching the candidates for labelling gained nothing that we could measure.
