# From stored bytes to the rows that the census smooths

2027-01-08

## The problem
After [the first attempt](census-reading-to-candidates.md) and [our inflater](inflating.md), no kind of file was near its target beside the release 7dd1fa42. So we
profiled whole jobs, with all their processes and the system's time, on the seven inputs of [cell_cost.py](../bench/input/cell_cost.py). Each has 12 x 7 x 2400 x 3600 cells, and
ran with `--smooth 8 --blocks 12,1,8,8` on four workers.

All figures are nanoseconds of processor time for a cell. The host is a virtual Zen 5 whose cores are shared, at a load of 10 to 140 on 32 threads. One run differs from the
next by a fifth. So we judged a kernel by its ratio to kernels that had not changed, or ran two builds at once on one core. Nothing was timed on an idle host.

## The result
These inputs have a seed that we did not tune to, and the builds took turns. [The raw figures](../bench/input/cell-cost.txt) have the system's time too. "After" includes the
quicker smoothing and labelling of the same day, but not the sliding window. All builds found the same eddies.

| input | 7dd1fa42 | before (2a8aa0ac) | after | times as fast, by medians | wanted |
| --- | --- | --- | --- | --- | --- |
| plain NetCDF | 7.4, 8.2, 7.8 | 5.7, 7.8, 7.7 | 4.5, 5.4, 5.1 | 1.5 | 3 |
| curvilinear C-grid | 15.2, 12.5, 11.3 | 11.6, 9.3, 10.8 | 6.9, 9.5, 7.8 | 1.6 | 3 |
| `--ssh` | 12.6, 13.2, 12.2 | 5.7, 4.8, 6.0 | 4.8, 4.5, 4.9 | 2.6 | |
| deflated slices | 23.3, 19.9, 21.0 | 16.2, 16.8, 15.7 | 11.4, 12.1, 12.5 | 1.7 | 2.3 |
| deflated int16 | 11.7, 14.2, 13.4 | 10.8, 10.4, 9.9 | 10.1, 7.8, 8.1 | 1.6 | 2 |
| Zarr with zstd | 13.9, 15.1, 14.3 | 11.8, 12.7, 12.3 | 9.4, 10.5, 10.3 | 1.4 | 1.8 |
| Zarr with Blosc and LZ4 | 11.5, 11.0, 11.4 | 9.6, 9.0, 8.3 | 6.9, 6.9, 6.8 | 1.7 | 3 |

**Every target is missed.** With the Highway kernels held to AVX2, one run of each took 12 to 24% longer. This is where the time went in one profile of each:

| input | decoding | making rows | mapping or copying | new pages | the cache's books | sweep and labels | all else | the job without the analysis | [the decoder alone](../bench/input/decode_floor.cpp): AVX-512, AVX2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain NetCDF | | 0.55 | 0.5 | 0 | 0.3 | 2.2 | 1.8 | 3.1 | |
| curvilinear C-grid | | 1.4 | 0.7 | 1.6 | 0.3 | 2.8 | 1.9 | 6.0 | |
| `--ssh` | | 0.5 | 0.1 | 0 | 0.2 | 2.0 | 1.4 | 2.2 | |
| deflated slices | 6.0 | 0.55 | 0.35 | 1.8 | 0.1 | 1.7 | 1.2 | 10.1 | 8.2, 8.8 in a busier minute; 5.9 on the first seed |
| deflated int16 | 4.0 | 0.35 | 0.15 | 0.1 | 0.15 | 1.9 | 1.1 | 5.8 | 3.7, 3.8 |
| Zarr with zstd | 3.8 | 0.6 | 0.4 | 0 | 0.4 | 2.2 | 2.1 | 7.2 | 4.3, 4.3 |
| Zarr with Blosc and LZ4 | 1.3 | 0.6 | 0.4 | 0.5 | 0.4 | 2.3 | 2.3 | 5.5 | 1.3, 1.3 |

On this host the analysis alone takes nearly all of the 2.6 that the target leaves for a plain file. Making rows is limited by memory: 0.55 for 8.8 bytes is 16 GB/s on one core, where the
arithmetic would need 0.07. "All else" is the engine, polling, the allocator, the catalog and starting up, and no function has much of it. New pages are paid for once in a job, and their
cost varied from 0 to 5 with whether the virtual machine's host had to supply them.

## The options, each with its own gain
### Rows
| change | gain |
| --- | --- |
| One kernel unpacks a row and notes its range, and staggered grids and heights keep three rows, not bands of eight | None that we could measure on plain floats, which wait for memory. On int16, 0.9 to 0.45. On the C-grid, unpacking and the range fell from 0.7 to 0.35 |
| int16 in float32 arithmetic, once all 65,536 values have been seen to give the bits of float64 | 0.45 to 0.34 |
| Prefetching with the strongest hint. The weaker one lost the first lines of each row | unpacking 0.54 to 0.30 |
| The unpacker prefetches two rows ahead, in place of a queue that the smoothing worked through | 0 to 0.15, and the queue is gone |
| The geostrophic factors of a curvilinear grid are computed once | about 3, and 28 bytes of memory for each cell of the plane |

The second pass for lost land was gone already, but for a level that leaves a doubt. On 400 random small files with patches, fill values, masks, staggers, heights, chunks and
blocks, the builds before and after gave the same eddies for 304, and refused the other 96 for the same reasons.

### Ghosts from the input
A block's sides cost a miss in the cache for each row, eight messages, and a wait for its neighbors. Yet the cells beside a row lie in lines that are being read anyway. So a block of
a file now reads its own margin, and only the ghosts across the seam are still sent. With a sliding window, and both builds running at once:

| | plain NetCDF | C-grid | int16 | Blosc |
| --- | --- | --- | --- | --- |
| ghosts are sent | 5.98, 5.91, 5.97 | 10.70, 10.15, 10.19 | 14.45, 10.99, 9.59 | 7.40, 7.36, 7.89 |
| **ghosts are read** | 5.31, 5.19, 5.35 | 9.51, 9.63, 9.37 | 13.67, 10.14, 9.39 | 6.59, 6.93, 7.27 |

That is about 0.65, or 5 to 11%. **It also means that a benchmark on files no longer measures most ghost swaps.** Smoothing in stages still swaps them all.
Where a slice spans machines, they fetch 6 to 22% more cells from each other's caches, in place of the ghosts.

We had guessed that the cache was ready for this, since it learns each block's margin. But it did not count a block of another machine that has only its margin in a chunk, and two tests saw
chunks inflated twice. It counts them now.

### The metrics of a curvilinear grid
These are the times of unpacking, turning, smoothing and W together, as multiples of three kernels that did not change:

| how the 32 bytes for each cell are prefetched | |
| --- | --- |
| not at all | 14.3 |
| from the queue, as before | 11.3 |
| **each vector of sea asks for its place in the next row** | 8.6 |
| the same, two rows ahead | 9.0 |
| the same, from a copy for each block that is packed in the order of use | 7.9 |
| the floor: every row has the same metrics, which gives wrong answers | 6.6 |

The choice gains about 0.8. The packed copy would gain 0.2 more for 32 bytes of memory a cell, so we left it. Batches of seven levels gained 0.3 to 1.1 over those of one.

### Decoders
| change | before | after |
| --- | --- | --- |
| Inflating the low bytes of floats by vectors, on slices | 8.5 | 6.3 |
| Finding the end of such a run by the words' ranks, without looking them up | 6.63 | 6.41 |
| LZ4's sequences with the inflater's copy, which takes no branch on overlap; in a job | 1.07, 1.18 | 0.75, 0.80 |
| zstd's literals in eight streams, not four; in a job, and then alone | 4.77, 4.86; 4.86 | 4.1, 4.1; 4.26 |
| Unshuffling with stores that pass the cache, on Blosc | 0.53 | 0.32 |
| Unshuffling in place only from 4 MB on, and with pages of 64 KB | | about 0.1 less, on int16 and on slices |

Two thirds of the tokens of deflated floats lie in blocks where 97% are literals of exactly 8 bits. Those were the lanes' worst case, since they fall into step slowly. One loop now decodes a vector of
them, up to the first other token, and then that token. Our noise is made up, but the low bytes of any unrounded floats are as random. Rounded floats and int16 gain nothing.

zstd's library spent 87% of its time in a Huffman decoder of four streams. In a loop of their own, four streams took 0.72 ns a byte, and eight or twelve 0.5; in one quiet moment, 0.66 and 0.38. We decode only
those literals, and give the library the same frame with plain ones, so sequences, windows and checksums stay its work. It is the smallest gain for its size: 7% of a job for about 450 lines.

All three leave whatever is unusual or damaged to the format's library. Each was fuzzed against that library for 100 s under ASan and UBSan: 2.3 million inputs for zstd, 3.5 million
for Blosc with LZ4, and 89,000 for the inflater. They are used only with AVX2 or AVX-512, since we timed nothing else.

### Mapping, copying and starting
| change | gain |
| --- | --- |
| Mapped pages are touched under a guard for SIGBUS. `MADV_POPULATE_READ` looked up each page a second time | about 0.2, where the page cache has small pages |
| A compressed chunk that is in the page cache is copied by its decoder, just in time | 0.1 to 0.2 |
| A worker remembers which chunks it has just found in the page cache | at most 0.1, by the profile before |
| The first planes of u and v are checked side by side | starting on slices takes 0.09 s, not 0.18 |
| One column of a map of longitudes is read row by row, if the system has the file in memory | starting on the C-grid takes 0.06 s, not 0.16 |

Those checks still come before the job. Inside it they would overlap with the work, but a bad file would then be refused only once every machine had started.

## What failed, and wrong guesses
- We took the cost of unpacking to be its three loops. It was the prefetch that lost lines. Warming the TLB some rows ahead changed nothing.
- The inflater's lanes spill registers, so we gave each lane one register and not two. With five, six or eight lanes that was within 3% of before. On a shared core only fewer instructions help.
- Counting a header's code lengths in four stretches gained 1%, and we took it out again.
- Our LZ4 was at first no quicker than the library, because GCC had turned a minimum into a branch.

## After the census began to slide
Deflated int16 then ran no faster than in the release. A profile put 5.6 of its 14.3 ns in the zeroing of new pages. Each of four workers now had a window of its own, and had its batch
and the next one decoded ahead, at 275 MB each.

| change | its own gain |
| --- | --- |
| A worker with one core and a window to itself decodes a chunk when a block first needs it. Looking ahead only advises the system to read the stored bytes | On int16, 12.7 to 8.9 for 12 days, but only 8.7 to 7.5 for 48, since new pages are paid for once. Slices 12.8 to 11.4, zstd 12.1 to 9.7 with a wide spread, and Blosc 8.4 to 6.4, though 7.6 to 7.5 when both ran at once |
| One mapped page in sixteen is touched, and then only those that `mincore` does not find | On plain floats, 5.4 to 4.8, by the medians of seven runs at once; 0.25 when they took turns |
| The same without `mincore` | 4.4. We left it, because a page that the disk cannot read would end the worker with a signal, and not with a message |
| Unshuffling with ordinary stores, now that a chunk is used at once | None on Blosc: 7.6, 7.3, 7.5 became 7.4, 7.6, 7.7. We left it |

The builds took turns, at a load of about 100. **Every target is still missed.** Only our Highway kernels were held to AVX2, so that column has no ratio. Tests shared the cores with the last runs of 48 days on Zarr.

| input | 7dd1fa42 | sliding, before | after | after, with AVX2 | times as fast | 48 days, one run: 7dd1fa42, after, times as fast | wanted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| deflated int16 | 15.0, 12.3, 12.3 | 12.9, 11.2, 12.7 | 8.9, 8.4, 9.1 | 10.6, 9.6, 9.5 | 1.4 | 11.4, 8.0, 1.4 | 2 |
| plain NetCDF | 8.2, 8.1, 8.4 | 5.1, 4.8, 4.6 | 4.6, 4.3, 4.9 | 5.1, 5.6, 5.3 | 1.8 | 8.8, 5.0, 1.8 | 3 |
| curvilinear C-grid | 15.4, 11.7, 12.0 | 8.1, 7.8, 7.4 | 7.8, 6.7, 7.0 | 9.0, 7.5, 7.8 | 1.7 | 13.5, 6.3, 2.1 | 3 |
| deflated slices | 21.1, 22.4, 23.1 | 12.7, 13.8, 12.8 | 11.4, 12.1, 11.1 | 12.8, 14.3, 12.3 | 2.0 | 19.4, 10.6, 1.8 | 2.3 |
| Zarr with zstd | 14.2, 14.2, 13.7 | 12.3, 10.0, 12.1 | 9.7, 10.9, 8.5 | 11.1, 9.6, 8.8 | 1.5 | 13.3, 9.2, 1.4 | 1.8 |
| Zarr with Blosc and LZ4 | 9.9, 10.7, 10.1 | 7.8, 8.4, 8.6 | 6.4, 6.5, 6.4 | 7.6, 6.5, 8.2 | 1.6 | 10.7, 6.1, 1.8 | 3 |

An earlier pair on 48 days of int16 gave 12.0 and 7.5, or 1.6 times. On two machines of two workers, 12 days of it took 15.3 and 12.8 in the release, 12.5 and 13.7 before, and 10.7 and 9.1 after.
Inflating is about 3.8 of what is left, where the target allows 6 for everything.

We had guessed that a chunk which is decoded on demand would be swept from the processor's cache. Unpacking got no quicker. A block lies in several chunks of 2 to 3.4 MB, and its
margins and the seam keep whole rows of them alive. On int16, a worker still touches 650 MB of the shared cache, where it touched 1,300.

Workers that share a window or have spare cores still decode ahead. So do those that read from a store or a shared file system, which pay for the new pages as before.
All these runs had their input in the page cache, or all but its first day. We did not time a long record on a cold disk.

## What is left
- Decoded chunks still go through main memory.
- Decoders could read mapped bytes, for about 0.2. We did not let them, since the file could change under them.
- Each file's maps of longitude and latitude are hashed whole when it is inspected, which was 0.4 on the C-grid.
