# Keeping the cores busy while reading

2027-01-05

## The problem
With [the chunk cache](chunk-cache.md) each chunk was inflated once, but the census of deflated input still took 2.3 to 3.5 times the
*floor*, which is the time to read and inflate each chunk once on 16 threads. The targets are 1.5 times with the default blocks, and 2
with blocks that split the chunks. A worker either inflated or computed, so their times added up. An analyst's job, which calls no
`prefetch`, was not read ahead at all. And with too little memory, chunks were inflated again and again.

Unless a table says otherwise it has the median seconds of three runs, and the worst in brackets, with 16 workers on an idle virtual machine
of 32 AMD EPYC hardware threads, and the input in the page cache. *Slices* and *default chunks* are of 4 x 21 x 2400 x 3600 cells (5.8 GB), and
*deep chunks* are 57 x 1 x 134 x 200 of 228 x 6 x 536 x 800 (4.7 GB). *Across* means `--blocks T,1,8,8`. The runs of the trials are in
[`speed-trials.csv`](../bench/input/speed-trials.csv). They were timed just before their commits were rebased, and in those commits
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
