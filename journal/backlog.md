# Keeping a store's chunks compressed until they are needed

2027-01-08

## The problem

After [planning the requests](planned-requests.md), four layouts still missed 1.15 times their floor: GLORYS12 at 1,000 MB/s took 1.88, eNATL60 1.18, small classic files 1.36, and chunks that are long in time 1.74.
We logged every request of [`bench/long_records.py`](../bench/long_records.py)'s store, and profiled the jobs.

For 80 days of GLORYS12 on four cores, the floor needed 41 processor seconds, the census 81, and the store 7.5 more. That is 22.2 s of a run of 23.7, so it hardly waited. But a chunk took the room for its cells before it was fetched,
which is four times the room for its stored bytes alone. The cache was thus always full. A run of 18 chunks was cut wherever room ran out, so a file came in 42 ranges and not 22. All of the cache was touched, and in small pages.

## The choice

A compressed chunk from a store first joins the *backlog*, where it holds only its stored bytes.

- The backlog may take half of the cache, or three eighths for windows that have not begun. So there is room in which to decode it.
- A run joins it whole or waits whole, which keeps ranges long.
- Where a worker of a sliding job has no spare core, no thread decodes for it. It decodes a chunk when a block needs it, or when it would otherwise wait. Chunks that outlast a window are still decoded ahead.
- If a run would take over a quarter of the cache, or a chunk's cells over an eighth, the cells get their room first, as before.

## Each change by itself

These are single runs on 4 cores of a busy host, where processor time varies by a tenth. The store had 1,000 MB/s for GLORYS12, and otherwise 400. Each layout always gave the same catalog.

| layout | cause | change | before | after |
| --- | --- | --- | --- | --- |
| GLORYS12, 80 days | cut ranges | the backlog, with threads that decode ahead | 3.5 MB in a range, 82 processor seconds | 5.7 MB, 84 |
| | those threads share the workers' cores | decoding on demand | 26.2 s, 84 | 23.1 s, 79 |
| | stored bytes touched pages first, so these stayed small | huge pages for the backlog | 23.1 s, 79 | 20.8 s, 70 |
| eNATL60 | | those three | 11.0 s, 2.6 MB | 10.6 s, 3.3 MB |
| shards | | those three | 12.8 s, 5.0 MB | 12.7 s, 6.5 MB |
| long chunks | | those three | 18.1 s | 16.5 s |
| | a block took its cells from the disk three times | it does not take them just to wait for a store | 16.5 s | 16.6 s |
| | | a strip of ghosts takes only its own chunks | 16.6 s | 15.8 s |
| | a heap that is short of memory faults in each copy anew | copies of spilled cells lie in the cache | 14.3 s, 20 of the system | 14.0 s, 15 |
| classic files | remembered headers displaced each other | each has eight places, not one | 13.3 s, 8,170 requests | 12.5 s, 8,056 |
| | the header and the cells came one after the other | a small file is fetched whole if 96% of it is wanted | 12.5 s, 8,056 | 11.3 s, 4,148 |
| | u and v were not always neighbors in the queue | a run takes all variables of its files | 11.5 s, 4,368 | 11.3 s, 4,068 |
| 6,000 files of 30 KB | more were read ahead than headers are remembered, so each block fetched its own again | a chunk keeps its file's packing | 142 s | 15 s |

## The result

The builds took turns on an idle host of 32 cores. The seven rows ran at once, each on cores of its own, which also ran its store. The first run of bad99fff also had to write the inputs, and met our limit of a minute, so it has only two.
The later build has that evening's other changes too.

| layout, cores, and the store's MB/s | floor | bad99fff | dab32816 | times the floor: before, now | MB in a range: before, now |
| --- | --- | --- | --- | --- | --- |
| GLORYS12, 4, 1,000 | 8.2 | 16.15, 16.81 | 14.47, 14.23, 14.17 | 2.05, **1.74** | 2.6, 5.5 |
| GLORYS12, 8, 1,000 | 6.7 | 10.38, 10.41 | 9.26, 9.25, 9.20 | 1.55, **1.38** | 4.9, 5.3 |
| GLORYS12, 4, 400 | 16.3 | 17.57, 17.57 | 17.64, 17.33, 17.85 | 1.08, 1.09 | 5.0, 5.4 |
| eNATL60, 4, 400 | 9.2 | 10.46, 10.81 | 10.48, 10.49, 10.46 | 1.16, 1.14 | 2.8, **3.3** |
| classic files, 4, 400 | 10.4 | 13.65, 13.59 | 11.14, 11.22, 11.20 | 1.31, 1.07 | 0.5, 1.0, which is a file |
| long chunks, 4, 400 | 10.8 | 16.55, 16.60 | 12.46, 12.39, 12.57 | 1.54, **1.16** | 3.3, which is a chunk |
| four jobs on shards, 4, 600 | 8.2 for all | 10.38, 10.26 | 9.13, 9.37, 9.20 | 1.26, 1.13 | |

## What is missed, and why

- **GLORYS12 at 1,000 MB/s** is limited by the cores, and the floor does no analysis. On the busy host the census needed 35 to 40 processor seconds, of which 21 to 25 are the floor's, and the store 4. On four cores that alone is 1.45 times the floor's time.
  Inflating is half of the profile, and nearly all the rest is the analysis. About 0.5 s also pass before the first cells are asked for, and 0.7 s after the last have come.
- **Long chunks** have a cache of 133 MB, which leaves the backlog only what must be in flight. Every chunk also goes through the disk.
- **eNATL60's ranges** include about twelve small ones for each file's header and the leaves of its index, which lie among its chunks.

## One late file with other chunks

Such a file used to make the census [start again](inspecting-late.md). Now the chunks that were presumed are put together from those that it has. Nothing keeps these, so each is read once for every presumed chunk that meets it.
A cache for them would need 250 MB in a worker for slices of GLORYS12. The second plan is still taken above 64 reads of a chunk, if the next file is odd too, or if a mask or a map of coordinates has other chunks, since those are compared as they are stored.
The rule looks only at the files, so that all machines agree.

## What failed, and wrong guesses

- Looking three times as many windows ahead gained nothing for classic files, nor did four times the threads.
- For long chunks, beginning the next run as each request of the last one ends gave 15.5, 15.8 and 15.4 s against 15.4, 15.8 and 14.7. Five eighths of the cache for the backlog gained 3%, and a second layer ahead 5%. That is about the noise, and we kept none of them.
- A test saw a chunk inflated twice in one run of a hundred. We first suspected a slow worker whose window the others had passed, but guarding against that changed nothing. The hint to read ahead had come after the blocks had finished with the chunk. It is now ignored, and 1,500 runs passed.
