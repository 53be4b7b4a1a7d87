# Keeping the cores busy while reading

2027-01-05

> **Replaced in part.** Deflated chunks in the page cache are now [mapped, and less is read ahead](fresh-pages.md).

## The problem
With [the chunk cache](chunk-cache.md) each chunk was inflated once, but the census of deflated input still took 2.3 to 3.5 times the
*floor*, which is the time to read and inflate each chunk once on 16 threads. The targets are 1.5 times with the default blocks, and 2
with blocks that split the chunks. A worker either inflated or computed, so their times added up. An analyst's job, which calls no
`prefetch`, was not read ahead at all. And with too little memory, chunks were inflated again and again.

Unless a table says otherwise it has the median seconds of three runs, and the worst in brackets, with 16 workers on an idle virtual machine
of 32 AMD EPYC hardware threads, and the input in the page cache. *Slices* and *default chunks* are of 4 x 21 x 2400 x 3600 cells (5.8 GB), and
*deep chunks* are 57 x 1 x 134 x 200 of 228 x 6 x 536 x 800 (4.7 GB). *Across* means `--blocks T,1,8,8`. The runs of the trials are in
[`reading-speed-trials.csv`](../bench/figures/reading-speed-trials.csv). They were timed just before their commits were rebased, and in those commits
variables named `BLOCKWORK_TRIAL_*` choose the rivals.

## Who inflates
Chunks that have been read wait in one line for the whole machine, and each worker has threads that take from it (5d2b525, b532e1b).
A worker that needs a chunk which is still in the line inflates it itself, so nothing depends on the threads. The census, at df3b966:

| | slices | slices, across, 4 machines | default chunks | deep chunks | deep, across, 4 machines |
| --- | --- | --- | --- | --- | --- |
| the floor | 0.75 | | 0.70 | 0.54 | |
| no threads: idle workers inflate | 2.05 (2.16) | 1.78 (1.81) | 1.45 (1.54) | 1.13 (1.16) | 1.77 (1.88) |
| **a thread for each spare core, here one for each worker** | 1.58 (1.61) | 1.29 (1.29) | 1.41 (1.48) | 1.06 (1.07) | 1.54 (1.65) |
| two for each worker | 1.61 (1.75) | 1.28 (1.31) | 1.41 (1.47) | 1.13 (1.20) | 1.52 (1.55) |
| two, at a lower priority | 1.73 (1.80) | 1.42 (1.50) | 1.50 (1.69) | 1.20 (1.30) | 1.62 (1.75) |
| one, and unshuffling through a second buffer | 1.56 (1.63) | 1.24 (1.24) | 1.54 (1.58) | 1.08 (1.08) | 1.47 (1.50) |

An idle worker that begins a large chunk holds up its neighbors for 50 ms, which is why threads gain most on slices. Unshuffling in place is
no quicker on the whole. We kept it because it spares each thread a buffer as large as a chunk.

## Why the cores were idle
That was still twice the floor, though the work came to only 0.65 s of the whole machine. Profiles showed nothing, since the time was spent
asleep. What helped was to count the busy cores every 50 ms. The census of slices gave this:

    3 6 7 4 7 6 7 9 7 14 16 15 12 19 15 12 17 24 22 28 24 24 25 14 21 11 14 5 4 0

Every job started slowly, and one that held its whole input stayed at nine cores for 2 s. There were three causes.

1. **Huge pages were made one at a time.** Each `MADV_COLLAPSE` waits for every processor, under one lock, and every worker made that call
   for every page that it wrote to. A buffer's new pages now take one call, and pages that exist take none (994c93e). For 2.8 GB of slices
   that took the calls from 2,037 to 174.
2. **Blocks that share chunks asked for the same eight.** So at most eight were being inflated. The number now grows with the blocks that share a chunk.
3. **A block began to read as soon as it was loaded.** The worker's other blocks had not yet prefetched, so the first batch was inflated
   one snapshot at a time. With windows, a worker now loads all its blocks first (9faabaa).

| | census, slices | default chunks | deep chunks | an analyst's job, slices, across |
| --- | --- | --- | --- | --- |
| a call for each huge page (75f3ab9) | 1.58 (1.65) | 1.41 (1.64) | 1.03 (1.19) | |
| pages in runs, but eight chunks at a time (75f3ab9) | | | | 1.52 (1.67) |
| the first two cured (75f3ab9) | 1.40 (1.51) | 1.16 (1.34) | 0.84 (0.89) | 1.17 (1.30) |
| all three cured (9faabaa) | 1.14 (1.14) | 1.11 (1.13) | 0.83 (0.84) | |
| **and two chunks ahead for each worker** (a trial in 9faabaa, kept in f971458) | 1.06 (1.07) | | | |
| or windows of two snapshots, not four (9faabaa) | 1.18 (1.18) | 1.04 (1.06) | | |
| or of one | 1.21 (1.30) | 1.09 (1.11) | | |

We had blamed the first cause for the slow start of the census of slices, and curing it left that start as it was. Only a log of each
chunk's times showed the third. Shorter windows helped default chunks on one machine, but hurt on four (1.15 s against 1.09), and were not kept.

## Jobs that give no hints
Once a block has read all its cells of a variable, the worker prefetches those of its next blocks, up to 4 million cells, and it stops while
too many such guesses have not come true (fea35c5). An `Array` of 32 MB or more asks for huge pages, as NumPy's do. Neither was timed by itself.

Requests to other machines now begin with a megabyte in flight, as in TCP's slow start, and those not yet sent are called off if the network does not pay.
With 187 MB/s for four machines together, the census of 2.8 GB of slices with `--blocks 1,1,8,8` took 6.1 s (7.2), and 3.3 s (4.4) with no limit, on a
busy shared host at a load of 100. Sending all the cells would have taken 11 s. The machines then inflate the input up to four times.

## When memory is short
A chunk that is deep in time is needed by many windows, and one that an analyst's blocks split is needed until the last of them runs.
If there is no room, it now goes to an unnamed file on the local disk, with a checksum for each page, and each block reads back only its own cells
(6ed2c0e). If that disk fails, the chunk is inflated again.

That left a hole between machines. One that had no room to read a chunk ahead refused it, and the asker read it for itself. Now it *defers* a prefetch, and
makes room once a block is waiting (b36d414). These are single runs on four machines with `--memory 1G`, on inputs of half the size, on a busy shared host:

| bytes inflated, over the input's | refuse | **defer** |
| --- | --- | --- |
| an analyst's job, slices, `1,1,8,8` | 2.74 | 1.00 |
| the census, deep chunks, default blocks | 1.26 | 1.00 |
| the same, across | 1.29 | 1.00 |
| the census, Zarr, `1,1,8,8` | 1.24, with 2,683 opens of 232 chunks | 1.00, with 303 opens |
| an analyst's job, Zarr, `1,1,8,8` | 1.47 | 1.00 to 1.50 in four runs; 1.00 in three with `--failure-timeout 20` |

The opens came from finding a chunk before there was room for it, again and again. The last row shows what is left: at a load of 100, a
reader can be slow enough to be given up on.

## Where it stands
These are from the functions of [`reading.py`](../bench/reading.py) at f971458, with every answer checked, and [`reading-speed.csv`](../bench/figures/reading-speed.csv) has each run.
A cell is the whole process's time over the floor's, and is bold if its worst run misses the target. *C++* and *Python* are
[an analyst's job](../bench/input/fast_cells.cpp) that gives no hints. The *Zarr* store has the 228 snapshots in 464 deflated chunks of 8 x 3 x 268 x 400.

| | target | slices | default chunks | deep chunks | Zarr | zstd slices |
| --- | --- | --- | --- | --- | --- | --- |
| the floor, in seconds | | 0.72 | 0.70 | 0.56 | 0.60 | 0.43 |
| census, default blocks | 1.5 | **1.54 (1.56)** | **1.64 (1.70)** | **1.54 (1.55)** | 1.33 (1.38) | **1.84 (1.91)** |
| the same on 4 machines | 1.5 | **1.53 (1.61)** | **1.63 (1.66)** | **1.68 (1.75)** | **1.68 (1.68)** | |
| census, across | 2 | 1.51 (1.53) | 1.66 (1.71) | **2.54 (2.55)** | 1.93 (2.00) | |
| the same on 4 machines | 2 | 1.53 (1.56) | 1.69 (1.69) | **2.48 (2.66)** | **2.40 (2.42)** | **2.00 (2.02)** |
| census, `1,1,8,8`, 4 machines | 2 | **2.50 (2.75)** | 1.93 (1.94) | **3.00 (3.12)** | **3.17 (3.40)** | |
| C++, default blocks | 1.5 | **1.38 (1.51)** | 1.37 (1.39) | 1.39 (1.45) | 1.30 (1.33) | **1.58 (1.65)** |
| C++, across, 4 machines | 2 | 1.54 (1.76) | 1.44 (1.47) | 1.57 (1.64) | 1.25 (1.30) | |
| C++, `1,1,8,8`, 4 machines | 2 | **2.19 (2.36)** | 1.50 (1.56) | 1.46 (1.55) | **2.15 (2.15)** | |
| Python, default blocks | 1.5 | **1.85 (1.93)** | **1.96 (1.99)** | **1.98 (1.98)** | **1.87 (1.92)** | |
| Python, across, 4 machines | 2 | **2.15 (2.17)** | 1.97 (1.99) | **2.48 (2.55)** | **2.03 (2.08)** | |
| census, default blocks; it and the floor held to 16 of the 32 threads | 1.5 | **1.81 (1.99)** | | **2.06 (2.15)** | |  |

Every run read and inflated 1.000 times its input. A NetCDF file was opened 17 times, once by each worker and once to inspect it, and the Zarr
store's files 532 times in all. The targets for time are met by the C++ job in most cases, and by the census in some. The misses have these causes:

- **The floor uses 16 threads, and we use all 32.** The census of slices takes 21 processor seconds, which is 0.67 s of the whole machine, or 0.9 of the floor. The rest goes on the first
  chunks, when nothing can be computed, and on the last window's labelling, when nothing is left to inflate. The counts of busy cores put each at about 0.2 s. The last
  row shows the cost without spare cores. With zstd the floor is so low that the analysis takes as long as the decoding.
- **Blocks of 67 x 100 cells cost the census more than their cells do.** Across deep chunks it takes 27 processor seconds against 18, while the C++ job meets the target with the same blocks.
- **With `1,1,8,8` on four machines, up to three quarters of the cells cross between machines,** encrypted. On slices that adds half to the processor time.
- **Python** takes 0.3 s on an input of no size, mostly to import NumPy and Blockwork. Its arithmetic also makes temporary arrays.

On slow storage (500 MB/s, and 2 ms for each request) the five inputs were timed side by side, each through its own mount:

| | target | slices | default chunks | deep chunks | Zarr | contiguous, 228 snapshots |
| --- | --- | --- | --- | --- | --- | --- |
| the floor, in seconds | | 5.79 | 5.62 | 4.69 | 4.67 | 9.40 |
| census, default blocks | 1.15 | 1.03 (1.03) | 1.08 (1.09) | 1.05 (1.06) | **1.37 (1.38)** | 1.03 (1.04) |
| census, across, 4 machines | 1.15 | 1.05 (1.05) | 1.10 (1.11) | **1.20 (1.22)** | **1.42 (1.43)** | 1.05 (1.06) |
| C++, across, 4 machines | 1.15 | 1.14 (1.14) | 1.04 (1.07) | 1.09 (1.10) | **1.39 (1.42)** | 1.02 (1.02) |
| Python, default blocks | 1.15 | 1.10 (1.11) | 1.10 (1.11) | 1.10 (1.11) | **1.44 (1.44)** | |

With deep chunks on four machines the whole input is one window, so its labelling and its last batch are not hidden. **Zarr misses because of its stamp.** We list and `stat`
every chunk before the job begins, so that [a change is noticed](changed-input.md), and again at the end. On a store of half this size the first pass took 0.58 s, which
is 2.5 ms for each chunk, so this file system seems to answer a directory's lookups one at a time. Taking the stamp while the job runs would hide it, but the stamp is part
of the job's fingerprint, and we did not try.

One count misses too. If uncompressed input is in the page cache of a local disk, machines whose narrow blocks share its rows each copy them. With `1,1,8,8`
on four machines the census copied 1.38 times an input with slices of 536 x 800, and 3.13 times one with slices of 268 x 400. None of that reaches the storage.

## How it is tested
The threads run under ThreadSanitizer in `ChunkReaderTest`, and `test_chunk_sharing.py` kills and freezes machines whose chunks are on the disk. Once, by hand, we also ran 757 random jobs
on two to four machines with caches of 0 to 16 MB, many with a kill or a freeze. Each gave the answer of one worker, to the bit.
