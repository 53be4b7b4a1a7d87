# One reader for each chunk

2027-01-05

## The problem
A compressed chunk can only be inflated whole. Each worker used to inflate every chunk that its blocks touched, so a decomposition whose blocks
split the chunks inflated them four to eight times or more, and took up to 18 times the *floor*: the time to read and inflate each
chunk once, on 16 threads ([`read_floor.cpp`](../bench/input/read_floor.cpp)). Mapping and unmapping pages took 43 to 70% of the
processor. After a death, every survivor read the whole of the lost snapshot.

The raw figures are those of [the trials](../bench/figures/chunk-cache-trials.csv), [the page cache](../bench/figures/chunk-cache-page-cache.csv) and [slow storage](../bench/figures/chunk-cache-slow-storage.csv). Unless a table says otherwise it has the median of three runs, and the
worst in brackets, of `census --smooth 8` with 16 workers on an idle AMD EPYC of 32 cores, with the input in the page cache.
*Wide* is 4 x 21 x 2400 x 3600 cells (5.8 GB), and *long* is 228 x 6 x 536 x 800 (4.7 GB). The options that lost are in dac4a30 and 39b72f2,
where `BLOCKWORK_TRIAL` selects them. They were timed just before those commits were rebased.

## Inside a machine
The workers share one table of chunks and one arena of buffers (f1830e2). They live and die together, so the lock needs no
recovery, and each new set of workers gets new memory. Whoever wants a chunk first claims it. The others do not wait for it. They claim
other chunks of the box of cells that they are reading, and then chunks that have been prefetched.

**When is a chunk free?** Plain LRU would touch the whole budget before it reused a page. Counting pins is not enough either,
since an analyst's blocks read one after another and nobody holds the chunk in between. So we count cells: the placement says
how many cells of a chunk this machine's blocks will read, and once that many have been released the chunk is the first to be
evicted. Blocks that read ghosts are allowed for by a margin that is learned from the boxes they ask for. We had first meant to
use the grid's declared ghost width, but most jobs swap their ghosts and do not read them, and would have kept each chunk until its
neighbors were loaded. After a recovery the count may never be reached, so chunks also expire two windows later.

With every decomposition and shape of chunks we now inflate exactly the input's bytes, and `test_chunk_sharing.py` checks that.

**Pages.** Reusing buffers was not enough, because each worker sooner or later writes to each page of the arena, and pays for a
page fault of its own. Each cell of the table gives the seconds, and after the semicolon the seconds of system time:

| | wide, a chunk for each slice | wide, NetCDF's default chunks | long, chunks of 57 snapshots |
| --- | --- | --- | --- |
| the floor | 0.76 | 0.72 | 0.59 |
| small pages | 2.54 (2.66); 10.5 | 2.41 (2.51); 16.6 | 2.35 (2.53); 13.4 |
| faulted in 2 MB at a time | 2.45 (2.58); 9.9 | 2.47 (2.54); 15.7 | 2.85 (3.30); 19.6 |
| huge pages only for each worker's scratch buffer | 2.43 (2.61); 9.4 | 2.57 (2.69); 17.4 | 2.43 (2.59); 13.1 |
| small pages, and no reading or decoding ahead | 3.70 (3.87); 3.3 | 2.30 (2.36); 7.7 | 2.02 (2.04); 7.6 |
| **huge pages for the arena and the scratch** | 1.82 (1.95); 2.0 | 1.71 (1.83); 2.2 | 1.51 (1.53); 2.7 |

Most systems give shared memory no huge pages by themselves, so we ask for each with `MADV_COLLAPSE`. That needs Linux 6.1; an
older kernel behaves like the row with huge pages only for the scratch buffer. The gain is also lost on a virtual machine that
hands its free memory back to its host. On a busy shared host of that kind, after 4 s of rest, 2.2 GB of slices took 5.9 to 6.4 s
of system time with huge pages and 3.5 to 5.7 without.

## Between machines
When the blocks of several machines need a chunk, one of the machines that need a large share of it reads it, chosen by the chunk's number.
These runs had four machines of four workers. Each cell gives the seconds, and after the semicolon the processor seconds:

| | wide slices, `--blocks 1,1,8,8` | long, `--blocks 228,1,8,8` | 2.2 GB of slices on 500 MB/s each (busy host) | the same on a network of 47 MB/s each (busy host) |
| --- | --- | --- | --- | --- |
| each machine reads for itself | 4.21 (4.36); 58 | 3.89 (4.24); 57 | 3.88 (3.95) | 1.77 (1.94) |
| one reads, and sends the stored bytes | 19.05 (19.17); 77 | 7.53 (7.86); 74 | 9.61 (9.85) | |
| one inflates, and always sends cells | | | | 9.70 (9.97) |
| **the same, while that pays** | 2.73 (2.76); 33 | 3.25 (3.59); 42 | 1.61 (1.65) | 3.77 (3.90) |

The rival that sends stored bytes was built roughly: it read each chunk twice, and its workers polled the network too seldom, so
its wall times are unfair to it. It cannot win even so, since it inflates as much as when each machine reads for itself, and on four machines
it sends twice the bytes that sending cells does.

The last column showed that the first design was wrong for slow networks: a core inflates 600 MB/s. So each answer says what its chunk
cost to read and inflate, and once a worker has waited twice as long as fetching saved it, it reads for itself (7c7d04b). Finding that out
cost about 2 s, and afterwards a worker may spend a twentieth of its time on trying the network again.

That rule blamed the network for slow storage. The first answers came after 0.6 s and were too small to show a saving, so the long
input with `--blocks 228,1,8,8` inflated 1.07 to 1.24 times its input. Not counting any wait that ended with the reader's "still
reading" cured that, but seemed to hide a slow network too, and was not kept. Now each answer says how long the reader held the
request, only the rest of the wait counts against the network, and the factor of two is gone (e3420d6). Those runs inflate exactly
the input. The slow network is still not handled well: at a load of 75 the same census took 8.0 and 8.5 s (8.8 and 11.2 s under
the old rule), since two batches are asked for before anything is known, and a request is never cancelled.

Requests travel on the workers' ordinary connections, so they are encrypted and need no further port or thread. A callback that
waits for a chunk runs the worker's event loop, and the protocol's events are put off until it returns. The price is that a
reader in a long callback answers nothing, and is given up on like a dead one, after two thirds of the failure timeout. A reader
that is only waiting for slow storage says so. At first each silent machine was timed by itself, and a worker that was cut off from
two waited twice as long.

## Reading ahead
Up to four threads of each worker read stored bytes, and join neighboring chunks into one request. Two guesses were wrong:
- We read across any gap of 64 KB. With small chunks the gaps were other workers' chunks, and a test read nine times the file.
  A gap may now be a twelfth of the chunk that follows it.
- We let all threads read at once. On a slow link two batches then arrived together, and the link idled while both were
  computed. With one large read for each worker (b9659ec), wide slices at 500 MB/s went from 6.55 and 7.06 s to 6.04 and 6.49 s, on a
  busy shared host. The floor is 5.9 s.

## Uncompressed input
It is not sent between machines. Each reads only the rows that its own blocks need (5390a27), which took the bytes read with `--blocks 1,1,8,8` on four
machines from 4.0 to 1.4 times the input. The rest comes from machines whose blocks end in the middle of a row.

If it is in the page cache already, copying it made the census slower than it had been with mapped files. These are processor seconds for
the wide input, in two runs each, on a busy shared host. They were not kept in `bench/`, nor were the figures in the rest of this section.

| | default decomposition | `4,1,8,8` | `1,1,8,8` |
| --- | --- | --- | --- |
| before this work (1139c38) | 7.3, 7.7 | 10.7, 10.9 | 11.0, 11.1 |
| copied into the cache just in time | 8.8, 8.8 | 8.9, 9.7 | 9.0, 9.5 |
| **mapped by each worker (752f61a)** | 6.7, 6.6 | 7.7, 8.8 | 8.9, 8.7 |

That host hid a cost. On the idle one, a reviewer found that mapping took `--blocks 16,1,8,8` of 4.3 GB from 2.4 s of system time to 5.6,
since the workers of a row each map all of it, and each block went over the pages again. So blocks that are narrower than a fifth of a
row share a copy after all. On the busy host that costs 2.7 s of system time against 2.1. They must also still read ahead:
without that, all workers waited for the one that copied a chunk, and the long input with `1,1,8,8` took 2.8 s (3.0) against 1.6 (1.6).

A worker used to stop asking the page cache after one miss. On a cold file it then copied chunks that had arrived meanwhile, and that
its neighbor had mapped. A test that counts those bytes failed about once in 24 runs on two cores. We first asked again only for
chunks that are needed at once (1 failure in 144 runs), and then also twice in a row (7 in 432); neither trial was committed. Both missed
that the copies are decided when reading ahead. A worker now keeps asking within a file that it has open (fd394a1): no failure in 432 runs.
At 500 MB/s and 2 ms a read, the census of `64,6,536,800` takes 2.88 to 2.96 s both before and after, contiguous or in slices, on one
machine or four, three runs each. Two workers can still disagree about a single chunk, which costs one copy.

Giving each worker whole rows of blocks, so that each band of rows is read by one worker, changed nothing that we could measure (ac4ae5b). Private buffers
that are filled just in time were not built: the census looks at each box twice, so they would read everything twice.

A mapping turns a file that shrinks into SIGBUS. A handler shows zeros if the file has changed, and the job then fails on the
file's stamp with the usual message. So a file is mapped only in a job that checks its stamps, and
[not if it may be one machine's own copy](changed-input.md). If the storage fails under a page that was in memory a moment before,
the worker does die of the signal, and that is handled like any crash.

## Where it stood
These figures led to the work in [the next page](reading-speed.md), which has the present ones.

From [`reading.py`](../bench/reading.py), at c50c22e, on a busy shared host at a load of 15 to 30. Every compressed input is read
and inflated 1.00 times, and opened once by each worker. **The targets for time are all missed.** They are 1.5 times the floor
with the default decomposition, and 2 times with one that splits the chunks. Each cell has the worst run divided by the floor,
first on one machine of 16 workers and then on four machines of four:

| | floor | default decomposition | `T,1,8,8` | `1,1,8,8` |
| --- | --- | --- | --- | --- |
| wide, slices | 0.75 | 3.0; 2.7 | 3.0; 2.7 | 2.7; 3.3 |
| wide, default chunks | 0.67 | 2.6; 2.4 | 2.3; 2.5 | 2.8; 2.9 |
| wide, zstd slices | 0.45 | 3.3; 2.9 | 3.1; 2.7 | 4.0; 5.3 |
| long, slices | 0.53 | 2.9; 2.7 | 3.8; 3.3 | 3.6; 5.8 |
| long, chunks of 57 snapshots | 0.53 | 3.5; 2.5 | 3.3; 4.8 | 3.4; 3.5 |
| wide, contiguous: ns of processor for a cell (target 7) | | 10; 11 | 15; 13 | 14; 15 |
| long, contiguous: the same | | 11; 11 | 33; 25 | 35; 32 |

The floor leaves out unshuffling and the census itself, which takes 0.6 to 0.7 s on contiguous input. So floor and census together are
already about 2 times the floor, and no reader can reach 1.5 until the analysis costs less. In the long input, a slice of an 8 x 8 block has only 6,700
cells, and the cost of each block dominates.

The next table is for slow storage (500 MB/s, 2 ms for a request), at 2dfc2fb, on a busy shared host at a load of 45
to 60. The target is 1.15 times the floor. Across the chunks means `--blocks T,1,8,8` on four machines.

| | floor | default decomposition | across the chunks |
| --- | --- | --- | --- |
| wide, contiguous | 11.62 | 12.39 (13.01) | 12.21 (12.66) |
| wide, slices | 5.64 | 5.88 (6.05) | 5.93 (6.17) |
| wide, default chunks | 5.58 | **6.49 (7.18)** | **6.42 (8.01)** |
| long, contiguous | 9.40 | 9.86 (9.89) | 9.95 (10.03) |
| long, slices | 4.63 | 5.07 (5.24) | **5.85 (5.99)** |
| long, chunks of 57 snapshots | 4.69 | **6.68 (6.84)** | **9.34 (9.46)** |

Where chunks are deep, a batch is a large part of the input, so the computing of the last one is not hidden.

A machine that hangs at 80% of the run, with 125 MB/s for each machine, adds 3.5 s (5.5 at worst; 4.7 allowed) to the wide input,
which is one window, and 1.7 s (2.2 at worst; 2.04 allowed) to the long one. They read 22% and 12% of the input again.

## Under the simulator

Fetching was the one exchange between machines that no simulator covered. `ChunkFetcher` and `ChunkServer` read the clock, and called the worker and the cache
directly. They now know the world only through `FetchHost`, and have a small world of their own in `tests/simulation/fetching/`.

We did not add them to the main simulator, where a block's callback takes no time and cannot wait in its middle, as one that reads does. Nor does the real cache run there, since it is
made of threads and a lock in shared memory. A model takes each chunk through the same states, and the real table asserts its own transitions.

The checkers catch five planted bugs, each within 50 seeds. One of them is a server that answers a dead worker's request after its machine has come back, so that the new worker takes the
cells for its own request of the same number. The real code passed its first 20,000 seeds, so the simulator found nothing new. Taking the arrays out of the fetcher did close one
gap: fetched cells were decoded by the scale and offset of the view that had first asked for them, and not of the view that read them.
