# The worker's speed: the order of blocks, and the cost of an envelope

2027-01-04

> **Older figures.** [Against MPI](against-mpi.md) has later ones. The time for which a worker polls has [changed again](all-reduce.md).

## The problem
The engine should run the drill as fast as `reference/drill_mpi.cpp` does over TCP. At 153a436 it took 1.3 times as long on large
blocks (the drill HEAVY), and over 3 times as long on 65,536 small ones (FINE). [bench/](../bench/README.md#the-drills) describes
those two loads and the two hot ones.

All figures are seconds for the whole process, with 4 local machines of 4 workers, on otherwise idle AMD EPYC virtual machines of
32 cores. Each table or series of runs had a fresh virtual machine, whose host had other tenants, so compare only within a table.
In the commits that we name, the trials were switched on by `BW_TRY_*` variables.

## The choice
A worker runs its blocks in Morton order, up to 16 rounds deep, so that they stay in the processor's cache
([the order of blocks](#the-order-of-blocks)). It packs each envelope once, never sorts envelopes, and prefetches them
([the cost of an envelope](#the-cost-of-an-envelope)). It also keeps the memory that it frees. (An envelope holds one block's
messages to another in one round.)

**With these changes all four targets were met in the series below, but FINE missed its target in the next series,** at 1.73: see
[the first results](first-results.md). These are the medians (and the worst) of three alternating runs, with every answer checked. "Now" is
dbe8375, without a few later commits elsewhere, and "before" is 70e96b4.

| | before | now | MPI | ratio of medians | our worst to MPI's median | target |
| --- | --- | --- | --- | --- | --- | --- |
| FINE | 9.25 (30.3) | 5.92 (6.20) | 4.18 (4.74) | 1.42 | 1.48 | 1.5 |
| HEAVY | not run | 7.70 (7.93) | 8.30 (9.11) | 0.93 | 0.96 | 1.05 |
| hot fixed | 7.39 (7.40) | 4.35 (4.63) | 10.22 (11.26) | 0.43 | 0.45 | 0.6 |
| hot moving | 4.40 (4.58) | 3.68 (3.79) | 8.78 (9.26) | 0.42 | 0.43 | 0.6 |

This host was slower than some. On others, MPI has taken 3.3 s for FINE and 7.4 s for HEAVY. During the first runs, which include
the 30.3, the virtual machine had long waits for its host's cores.

The rest of the page has the options, in the order in which we tried them, each with its wrong guesses.

## The limit was memory, not instructions
With one worker and 256 small blocks, which fit in the cache, a block took 0.65 us for a round, against MPI's 0.45. With 4,096
blocks it took 1.3 to 2.7 us against 0.8. The drill's own `receive` was 29% of the profile, and its sweep over the state only 11%.
That points to cache misses, which MPI avoids by streaming through one buffer. Each cell is the range of three runs, at 6a18595:

| | HEAVY | FINE | hot fixed | hot moving |
| --- | --- | --- | --- | --- |
| MPI | 7.2-8.4 | 3.4-4.4 | 11.0-11.9 | 8.7-10.1 |
| the baseline, 153a436 | 9.7-10.1 | 13.3-14.4 | 7.7-8.5 | 4.6-4.8 |
| blocks may move | 7.1-7.6 | 14.4-21.8 | 6.6-9.6 | 4.3-5.0 |
| and freed buffers are used again (kept) | 6.9-7.7 | 12.1-13.8 | 6.2-7.4 | 4.8-4.9 |
| and the block woken last runs first | 6.7-9.2 | 12.2-16.7 | 6.2-7.1 | 3.7-3.8 |
| and malloc keeps its memory (kept) | 6.7-7.6 | 12.4-13.8 | 6.6-7.3 | 3.4-3.8 |

## The order of blocks
These runs are of FINE for 150 rounds, with one range of consecutive blocks for each worker, and no moves. MPI took 1.2 to 1.4 s.
Morton order is a curve through the grid that keeps nearby blocks together.

| which runnable block goes next | b109d3c | cb5cb32 | d38e0e9 |
| --- | --- | --- | --- |
| the longest waiting, with 4 ranges for each worker | 2.77-2.85 | | |
| the longest waiting | 2.51-2.84 | 2.37, 2.70 | |
| the one woken last | 2.38-2.57 | 2.08, 2.37 | |
| the next by id, cyclically | 2.35-2.62 | 2.11, 2.28 | |
| the same, prefetching its envelopes | 2.24-2.71 | 1.96, 2.32 | |
| the lowest id | | 2.01, 2.13 | 2.05, 2.10 |
| the lowest in Morton order, one round at a time | | | 2.26, 2.27 |
| the same, up to 4 rounds deep | | | 1.81, 1.88 |
| **the same, up to 16 rounds deep** | | | 1.79, 1.79 |
| the same, up to 64 rounds deep | | | 1.74, 1.75 |

Always running the lowest block that can run creates a wavefront, in which one corner of the grid goes through several rounds
while it is in the cache. In the order of ids that fails, because a worker's first plane of blocks has to wait for its neighbor's
last. In Morton order, neighboring workers start at the same corner. We bound the depth because a checkpoint is taken at the
furthest block's round, and must wait for all the others to get there.

We also tried running the block that was woken last ahead of that order, which was a change of one line and was not committed. In
one run each it gave 1.60 s on FINE and 5.9 s on hot moving, and no change on HEAVY. It puts no bound on the depth, so we did not
keep it.

## Other trials
| trial | with | without | outcome |
| --- | --- | --- | --- |
| huge pages for the worker's heap: FINE | 1.79, 1.79 | 1.85, 1.98 | removed later, below |
| the same: hot moving | 5.4, 4.4 | 4.8, 4.9 | |
| answering a small envelope in its own buffer (cb5cb32) | 1.70-1.90 | 1.72-1.99 | removed |
| running blocks for a slice of 100 us, not 400, between looks at the sockets | 1.89, 2.01 | 1.79, 1.79 | removed |
| slices of 800 us | 1.72-1.81 | 1.70-1.90 | removed |
| no replay log, to see its cost | 1.95, 2.27 | 2.11, 2.28 | |
| one merge rather than 15, to see their cost | 1.46, 1.67 | 1.79, 1.79 | |

**Two guesses were wrong.** We thought that prefetching would cure the cache misses. We also thought that envelopes which keep
their places in memory would cure them; that gained 4 to 9% when blocks ran in the order of their ids, and nothing clear in Morton
order. Both techniques hide latency, and neither moves fewer bytes. We suspect that memory bandwidth is the limit, but did not
measure it. After these trials FINE's profile was flat: the drill's own code had 35%, `Mailbox::put` 6%, and no other function
over 4%.

### Commits of many small blocks
FINE with `--commit 20` makes 8 commits of 65,536 blocks. With a system call for each block on each hop, it took 3.76 and 3.85 s.
With those frames batched it took 3.21 and 3.47 s, and with no commits 1.8 s. That is still 0.19 s for a commit, or 12 us for each
of a machine's blocks. So `--commit auto` counts each block as 512 bytes more than its size, and does not take a commit of tiny
blocks to be free.

### What these changes cost the census
We ran `census --synthetic 16,16,1024,2048 --smooth 8 --blocks 16,1,8,8` at d38e0e9, twice for each row. Memory is the machine's
anonymous pages, sampled every 50 ms.

| | seconds | peak MB |
| --- | --- | --- |
| malloc with its default settings | 0.78, 0.78 | 1,016, 1,015 |
| it keeps its memory | 0.73, 0.70 | 1,000, 1,000 |
| and has huge pages | 0.63, 0.64 | 1,054, 1,057 |
| the same, one round at a time | 0.71, 0.56 | 1,091, 1,028 |

A worker now keeps up to 1 GiB of memory that it has freed, and 32 MiB of buffers.

### Huge pages were removed again
The runs above followed one another closely. But a job mostly starts on an idle machine, where
[huge pages can be slow to get](census-memory.md). So we timed f9ccb4a, the last commit that asks for them, with the kernel's huge
pages turned on and off for the job, alternately. This was on another host (32 Intel cores, load 5 to 10), with 4 machines of 4
workers. The figures are seconds.

| | with | without |
| --- | --- | --- |
| the benchmark's census from a file, after 9 idle seconds | 0.65, 0.66, 0.77 | 0.55, 0.56, 0.57 |
| the same, run after run | 0.51 to 0.73 | 0.47 to 0.55 |
| hot moving | 3.71, 3.91, 5.58 | 3.83, 3.85, 3.88 |
| FINE, 200 rounds | 1.52, 1.64, 1.80 | 1.74, 1.77, 1.94 |

Huge pages help FINE by about 7%, but they cost the main job a sixth of its time, and cost the worst runs more. So we removed
them. (They later came back for small heaps in long jobs, as described below.)

## After the first tuning
We ran c0543b9 alternately with MPI, three times each, except that MPI's hot fixed ran once. All four targets were missed in this series, the hot ones narrowly.

| | Blockwork | MPI | ratio of medians | target |
| --- | --- | --- | --- | --- |
| HEAVY | 9.7-9.8 | 7.6-8.2 | 1.28 | 1.05 |
| FINE | 7.2-7.9 | 3.4-3.8 | 2.08 | 1.5 |
| hot fixed | 5.1-5.4 | 8.7 | 0.61 | 0.6 |
| hot moving | 4.6-5.5 | 7.1-8.0 | 0.62 | 0.6 |

On another host, in one run each, 4876249 gave a ratio of 0.45 for hot fixed (5.3 against 11.8) and 0.55 for hot moving (4.4 against 7.9).

HEAVY ran at one of two speeds, and we do not know why. On another host, nearly the same code took 2.5-2.8 s for 80 rounds,
against MPI's 3.3-3.4. About 70% of HEAVY is the drill's own sweep, and the slow speed also appears with the old order of blocks
(9.2-9.6 at e6385ad). In the build above, the sweep's loop of 30 bytes straddles two cache lines, so our next trial was to be
`-falign-loops=32` for both programs. Against that guess, e6385ad once ran in 7.3 s with only the order of blocks changed. (The
flag is now on, and HEAVY takes 7.6-8.9 s: see [the first results](first-results.md).)

## The cost of an envelope
FINE still took 2.2 times as long as MPI. These machines have no hardware counters, so we counted instructions with Callgrind. For
each block and round, the drill ran 3,400 instructions and the engine about 4,400. One worker alone took 0.8 us for that. One
worker of 16 took twice as long or more, because it waits for its neighbors and so keeps less in the cache. We therefore had to
reduce both instructions and cache misses.

### What was kept
| change | the cost that it removed |
| --- | --- |
| An `EnvelopeBatch` is packed as it fills. The same bytes are both the frame that is sent and one entry of the replay log. | A logged envelope kept its buffer, so the next one was written to fresh memory. Each was also serialized twice, field by field. |
| The round's pattern puts each envelope in its place, and nothing is sorted. | Every block sorted its envelopes, and the leader of a merge's group sorted 4,095. |
| Runnable blocks are a bitmap (`RankQueue`), and a table maps ids to blocks. | These were a heap and a binary search. |
| Getting a new buffer, and sending on the next link in order, have inline paths. | Each message took three calls and a search. |
| The fields of a block that an arriving envelope touches share one cache line. | |
| We prefetch a block's list of envelopes when it wakes, their bodies and senders when it starts, and the room for its own messages while it works. | Each cache miss waited for the one before. |
| A heap of 4 to 48 MiB moves to huge pages after 16 rounds and 0.1 s. | The census that huge pages had slowed has 9 rounds, so it never gets them. |
| A worker that has been working may poll for up to 3 ms before it sleeps. | Blocks wait for their neighbors often, but only briefly. |

The engine now runs about 3,300 instructions, counted before the last prefetches were added. The drill's own code is unchanged. We
still keep a hash of each received envelope, to verify a replay. A hash of each batch would not do, because a replay forms
different batches from the first run.

### The trials
These are runs of FINE, in seconds, and each table is from one host. The first two tables have 150 rounds, and two runs in each cell.

| with a fixed place for each envelope (2cb3343, "Try a fixed place for each letter in its mailbox, and ways of prefetching") | 1 range for each worker | 16 ranges |
| --- | --- | --- |
| MPI | 1.26, 1.28 | |
| before | 2.22, 2.10 | |
| no prefetching | 2.12, 2.03 | 2.24, 2.21 |
| the bodies, as a block starts | 1.78, 1.97 | 1.89, 1.89 |
| the bodies, as it wakes | 1.77, 1.78 | 2.00, 1.98 |
| the block woken last runs first | 2.50, 2.30 | 2.31, 2.30 |
| three blocks chosen ahead, and prefetched in stages | 1.92, 1.77 | 2.07, 1.87 |
| and the places of their answers | 1.92, 1.86 | 1.98, 1.77 |
| and buffers stay with their links | 2.00, 1.89 | 1.84, 1.74 |
| and one round at a time, by id, as MPI goes | 2.17, 2.09 | 2.26, 2.00 |

**Fixed places lost.** Writing an envelope straight into its place first reads that place, which is a cache miss. Delivery took
15% of the profile, against 9% for appending to a list. So envelopes are appended to a list, and their receiver puts them in
order, in memory that it has just used.

| with lists again (not committed) | |
| --- | --- |
| MPI | 1.33, 1.22 |
| prefetching the bodies as a block starts | 1.73, 1.53 |
| and its senders, and the next block | 1.69, 1.60 |
| the same, and lists are handed from block to block | 1.71, 1.61 |
| the same, reading the clock for every 8th block | 1.61, 1.50 |
| the same, all in huge pages | 1.46, 1.49 |
| the same, with slices of 200 us; of 1,000 | 1.71, 1.60; 1.57, 1.71 |
| the same, with one merge rather than 15 | 1.46, 1.47 |

The last two tables have 300 rounds and packed batches, and give the median (and the range) of five runs.

| each on top of those above | |
| --- | --- |
| MPI | 2.15 (2.05-2.42) |
| 1cc6f60 | 3.71 (3.20-3.85) |
| the heap moves to huge pages | 3.37 (3.14-3.64) |
| light blocks are timed 8 at a time (removed) | 3.45 (3.16-3.57) |
| prefetching as a block wakes | 3.15 (3.00-3.35) |
| all in huge pages from the start | 3.06 (2.73-3.12) |

| with the heap also growing in huge pages | |
| --- | --- |
| MPI | 2.17 (2.07-2.24) |
| as it is | 3.04 (2.88-3.18) |
| prefetching the room for answers (kept, and in the rows below) | 2.98 (2.83-3.12) |
| prefetching the whole of the next spare buffer (removed) | 3.12 (2.89-3.23) |
| no huge pages | 3.03 (2.94-3.27) |
| always polling for 3 ms before sleeping | 2.87 (2.72-2.95) |

Taken one by one, several of these steps are within the noise. Huge pages gained 9% on one host and 2% on the next. A worker earns
its time for polling by working, and does not get a fixed time, so that idle workers on a shared host do not waste the processor.

### HEAVY and the hot drills
Their gain comes mostly from a better [placement](placement.md#ranges-that-fit-the-grid). Three quarters of HEAVY is the drill's
own sweep. From the same loop and the same flags, GCC 12 fuses pairs of passes in our program but not in MPI's, so that ratio is
not due to the engine alone.

### What it cost the census
It cost nothing that we could measure. We ran the benchmark's synthetic census three times with each version, on a busy shared
host. It took 0.56 to 0.60 s before and 0.57 to 0.59 s after, its largest process had 73 to 77 MB before and 72 to 78 MB after,
and the catalog was the same. That was before the longer polling was added.

## What is left
The drill's own code is still only about 30% of FINE's profile, and the kernel has 16%. An envelope is still allocated, moved
three times and freed. We guess that envelopes which stay in place on each link could save 10 to 20%, but they would need a second
way of delivery beside the one that replay uses, and we did not build that. Merges are about 8%. An ordinary merge still encodes
and decodes each value, even inside a worker.
