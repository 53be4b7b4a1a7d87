# Fresh pages, and the round trips to a store

2027-01-05

## The problem

On 4 machines of 4 workers, we had measured the census of deflated files at [1.5 to 1.7 times the floor](reading-speed.md#where-it-stands), which is reading and inflating alone.
A reviewer measured 2.2 to 3.2 times for whole slices, and 3.2 to 3.7 for chunks along time. [Reading from a store](reading-objects.md#the-figures) missed its targets too, for reasons that we had only guessed.

All times are from an idle virtual machine with 32 AMD EPYC hardware threads. A cell has the median of three runs, and the worst in brackets. *Slices* and *deep chunks* are the inputs of the earlier page.
The script was `bench/trial.py`, at 7562fc06 for [the trials](../bench/figures/fresh-pages-trials.txt) and at 18620d0c for [the results](../bench/figures/fresh-pages.csv). All catalogs of one input and decomposition were the same bytes.

## Why two people saw different figures

In one profile a fifth of the processor time went on clearing pages, and in another a twentieth, for about as much memory. A virtual machine may give its free memory back to its host, and the first touch of such a page is
dear. Our benchmarks ran jobs back to back, so each got the pages of the last. We now also time *cold* runs: before each, the script allocates 3 GB and keeps it, so that the job gets pages which were never touched.
That gave 2.3 and 3.0 times the floor, close to the reviewer's figures. A cold census takes 10 to 13 processor seconds more than a warm one, and the floor, which reuses a buffer on each thread, takes no more.
So the thing to reduce is the memory that a job touches.

| seconds | slices | cold (two runs) | deep chunks | cold (two runs) |
| --- | --- | --- | --- | --- |
| the floor | 0.76 | 0.69 | 0.51 | 0.51 |
| stored bytes are copied into the cache, and wait there | 1.15 (1.88) | 1.58, 1.59 | 0.85 (1.06) | 1.45, 1.66 |
| the decoder reads them into a buffer of its own | 1.14 (1.16) | | 0.83 (0.93) | |
| **the decoder maps them** | 1.14 (1.17) | 1.35, 1.38 | 0.80 (0.91) | 1.23, 1.23 |
| **that, with one batch read ahead** where slices had two | 1.15 (1.16) | | 0.79 (0.91) | |
| with none | 3.32 (3.42) | 3.25, 3.25 | 0.92 (1.01) | 1.24, 1.27 |
| with small pages | 1.33 (1.38) | | 1.07 (1.13) | |
| all machines share a window of 57 snapshots, by rows of blocks | | | 1.26 (1.30) | |
| the same, with a block for each column of chunks | | | 1.04 (1.07) | |

The last two rows hold a quarter as much input, but pass cells or halos between machines. They lost a quarter of a second or more when warm, and we did not time them cold.

A chunk is mapped only if it is deflated, at least 256 KB, in the page cache of a local disk, and in a file whose stamp the job checks before it answers. A file that changes under libdeflate can only give an error
or wrong cells, which that check catches. We do not know as much of the other codecs. Unshuffling also became a quarter quicker, since GCC had turned its copies into a slow string instruction.

| over the floor | wanted | before (15d9e796) | now (18620d0c) |
| --- | --- | --- | --- |
| slices, warm | 1.5 | 1.65 (1.95) | **1.55 (1.95)** |
| slices, cold | 1.5 | 2.22 (2.23) | **1.88 (1.96)** |
| deep chunks, warm | 2 | 1.77 (1.78) | 1.58 (1.63) |
| deep chunks, cold | 2 | 2.72 (2.95) | **2.40 (2.42)** |

The worst warm run of slices was the first on that host, and so was cold. **Three of the four still miss.** A warm census of slices takes 23 processor seconds where the floor takes 12, and leaves most cores idle for 0.15 s at
its start and 0.3 s at its end. With deep chunks each machine must hold a whole level of 57 snapshots, and the next one, which comes to 1.6 GB in all.

## A mean over time

Counting requests showed that 1,025 of about 1,300 were for `.zmetadata`. Outside a job, every read checks that the metadata is unchanged, and a job of Python was never marked as a job. So each megabyte waited for a round trip.
A worker now skips that request if the job will compare the same document with the same stamp before it answers. The second cause was that a block read only 16 batches ahead, which is two large chunks.

| seconds | chunks of 8 MB | of 256 KB |
| --- | --- | --- |
| trial: 16 batches ahead | 1.77 (1.79) | 1.97 (2.02) |
| trial: **64 batches**, if the field is remote | 1.28 (1.28) | 1.98 (2.01) |
| trial: 128 batches | 1.35 (1.35) | 1.88 (1.96) |
| **now, from `bw.open`** | 1.17 (1.25) | 1.94 (1.97) |
| now, from xarray and obstore | 1.73 (1.74) | 2.56 (2.67) |
| TensorStore | 1.25 (1.30) | 1.60 (1.60) |
| Dask with obstore | 1.78 (1.83) | 3.07 (3.07) |

So we are level with TensorStore on large chunks, but not on small ones, and **1.5 to 1.6 times as fast as Dask, where 2 was wanted.** With small chunks, 0.36 s pass before the first block runs, of which listing is a large part,
and 0.34 s after the last. In that time the launcher reads back 134 MB of result on one thread, and the script assembles it. The last check of the input now runs beside that reading.

## The census from a store

| round trips, one after another | before the first chunk is asked for | after the last |
| --- | --- | --- |
| NetCDF-4 | 5, and now 3: the header, the root of the index, and a leaf | 1 |
| Zarr | 3: the metadata, the coordinates, and the listing | 2, and now 1 |

The launcher had read the index of `u` to guess where the land is, which whole slices cannot tell it. At the end it had listed the chunks and then asked about the metadata.
**The gain is within the noise.** The worst run over the plain download was 1.47 for NetCDF, 1.34 for chunks of 8 MB and 1.81 for chunks of 256 KB, against 1.60, 1.42 and 1.77 before, where 1.3 is wanted.
Other tenants disturbed the host during those runs. The quieter trial, which had the same round trips, gave 1.54, 1.56 and 1.70.

Counting busy cores shows why. For two thirds of the run about 27 of the 32 are busy, since the server and its proxy share them with the job, so the download and the census add up and cannot overlap. The first 0.3 s and the last
0.15 s are mostly idle. Listing 16,384 chunks takes about 0.2 s, once at each end. Half or twice as many requests at once, smaller requests and shorter windows made no clear difference, and a quarter as many lost.
A server on another machine would be the fairer test.

## What gained nothing

With AVX-512, we shifted the smoothing's neighbors in registers and did not load them unaligned (in 18620d0c, and since removed). That saved 5 to 10% of that kernel on a busy Intel host, and nothing that showed on the idle one.
The census of 537 MB in `--blocks 1,1,8,8` on 2 machines of 1 worker took 0.42 (0.43) s with it and 0.41 (0.44) s without, in seven runs each. That is 30 to 32 times the reference for each worker, but only because the reference took 26.6 s on that host,
against 23.4 s [before](full-size-on-256.md#on-one-idle-host). About 0.07 s pass before the first block runs. The rest of its profile is flat, and copying halos takes under a tenth.

## A margin that grew without end

`bw.map_overlap` on 65,536 blocks took minutes, much of it in planning chunks. Its windows were so short that a block's halo reached the same block's cells in the window before. The planner took those for the block's bounds, learned a wider margin,
read ahead with that, and so learned a wider one again. It now takes the window in the middle of the box. On a busy host that test went from 288 s to 48 s, in one run each.
