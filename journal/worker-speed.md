# The worker's speed: the order of blocks, and then the cost of a letter

**Problem.** The engine should run the drill as fast as `reference/drill_mpi.cpp` over TCP. At
153a436 it took 1.3 times as long on large blocks (HEAVY), and over 3 times as long on 65,536 small
ones (FINE). [bench/](../bench/README.md#the-drills) describes those loads, and the two hot ones.

**Choices.** A worker runs its blocks in Morton order, up to 16 rounds deep, so that they stay in
the cache ([the order of blocks](#the-order-of-blocks)). It packs each letter once, never sorts
them, and prefetches ([the cost of a letter](#the-cost-of-a-letter)). It keeps the memory that it
frees. The first table is the outcome; the rest of the page is in the order in which the work was
done.

All figures are seconds for the whole process, 4 stand-in machines of 4 workers, on otherwise idle
32-core AMD EPYC virtual machines. Each table or row of runs had a fresh one, whose host had other
tenants: compare within a table only. The trials were switched on by `BW_TRY_*` variables in the
commits named.

## Where it stands
**All four targets were met in this series, but FINE missed in the next**, at 1.73: see [results](results.md).
These are the medians (and worst) of three runs in turn,
at dbe8375 less a few later commits elsewhere, with every answer checked. "Before" is 70e96b4.

| | before | now | MPI | ratio of medians | our worst to MPI's median | target |
| --- | --- | --- | --- | --- | --- | --- |
| FINE | 9.25 (30.3) | 5.92 (6.20) | 4.18 (4.74) | 1.42 | 1.48 | 1.5 |
| HEAVY | not run | 7.70 (7.93) | 8.30 (9.11) | 0.93 | 0.96 | 1.05 |
| hot fixed | 7.39 (7.40) | 4.35 (4.63) | 10.22 (11.26) | 0.43 | 0.45 | 0.6 |
| hot moving | 4.40 (4.58) | 3.68 (3.79) | 8.78 (9.26) | 0.42 | 0.43 | 0.6 |

This host was slower than some: MPI has taken 3.3 for FINE and 7.4 for HEAVY elsewhere.
During the first runs (the 30.3) the machine waited long for its host's cores.
[The cost of a letter](#the-cost-of-a-letter) has the steps that led here from the next table.

## After the first tuning
At c0543b9, alternating with MPI, three runs each (MPI's hot fixed once). All four targets were
missed in this run, the hot ones narrowly.

| | Blockwork | MPI | ratio of medians | target |
| --- | --- | --- | --- | --- |
| HEAVY | 9.7-9.8 | 7.6-8.2 | 1.28 | 1.05 |
| FINE | 7.2-7.9 | 3.4-3.8 | 2.08 | 1.5 |
| hot fixed | 5.1-5.4 | 8.7 | 0.61 | 0.6 |
| hot moving | 4.6-5.5 | 7.1-8.0 | 0.62 | 0.6 |

On another host 4876249 gave 0.45 for hot fixed (5.3 against 11.8) and 0.55 for hot moving (4.4
against 7.9), in one run each.

HEAVY has two speeds, and we do not know why. Nearly the same code, for 80 rounds on another host,
took 2.5-2.8 against MPI's 3.3-3.4. About 70% of it is the drill's own sweep, and the slow speed
also appears with the old order of blocks (9.2-9.6 at e6385ad). In the build above the sweep's loop
of 30 bytes straddles two cache lines, so the next trial is `-falign-loops=32` for both programs.
Against that guess, e6385ad once ran in 7.3 with only the order changed. (The flag is now on, and
HEAVY takes 7.6-8.9: see [results](results.md).)

## Memory, not instructions
With one worker and 256 small blocks, which fit the cache, a block took 0.65 us a round against
MPI's 0.45; with 4,096, 1.3 to 2.7 against 0.8. The drill's own `receive` was 29% of the profile and
its sweep 11%: cache misses, where MPI streams through one buffer. Three runs each, at 6a18595:

| | HEAVY | FINE | hot fixed | hot moving |
| --- | --- | --- | --- | --- |
| MPI | 7.2-8.4 | 3.4-4.4 | 11.0-11.9 | 8.7-10.1 |
| the baseline, 153a436 | 9.7-10.1 | 13.3-14.4 | 7.7-8.5 | 4.6-4.8 |
| blocks may move | 7.1-7.6 | 14.4-21.8 | 6.6-9.6 | 4.3-5.0 |
| and freed buffers are used again (kept) | 6.9-7.7 | 12.1-13.8 | 6.2-7.4 | 4.8-4.9 |
| and the block woken last runs first | 6.7-9.2 | 12.2-16.7 | 6.2-7.1 | 3.7-3.8 |
| and malloc keeps its memory (kept) | 6.7-7.6 | 12.4-13.8 | 6.6-7.3 | 3.4-3.8 |

## The order of blocks
FINE for 150 rounds, one run of consecutive blocks for each worker, no moves. Morton order is a curve through
the grid that keeps near blocks together. MPI took 1.2 to 1.4.

| which runnable block goes next | b109d3c | cb5cb32 | d38e0e9 |
| --- | --- | --- | --- |
| the longest waiting, with 4 runs for each worker | 2.77-2.85 | | |
| the longest waiting | 2.51-2.84 | 2.37, 2.70 | |
| the one woken last | 2.38-2.57 | 2.08, 2.37 | |
| the next by id, round and round | 2.35-2.62 | 2.11, 2.28 | |
| the same, prefetching its letters | 2.24-2.71 | 1.96, 2.32 | |
| the lowest id | | 2.01, 2.13 | 2.05, 2.10 |
| the lowest in Morton order, one round at a time | | | 2.26, 2.27 |
| the same, up to 4 rounds deep | | | 1.81, 1.88 |
| **the same, up to 16 rounds deep** | | | 1.79, 1.79 |
| the same, up to 64 rounds deep | | | 1.74, 1.75 |

Always taking the lowest block that can run makes a wavefront: a corner of the grid goes through
several rounds while it is in the cache. By id that fails, because a worker's first plane waits for
its neighbor's last. In Morton order neighboring workers start at the same corner. The depth is
bounded because a commit's cut is at the furthest round, and waits for all the others.

Putting the block woken last ahead of that order (one line, not committed) gave 1.60 on FINE and
5.9 on hot moving, in one run each, and no change on HEAVY. It has no bound on depth, so we left it.

## What else was tried
| trial | with | without | fate |
| --- | --- | --- | --- |
| huge pages for the worker's heap: FINE | 1.79, 1.79 | 1.85, 1.98 | removed later, below |
| the same: hot moving | 5.4, 4.4 | 4.8, 4.9 | |
| answering a small letter in its own buffer (cb5cb32) | 1.70-1.90 | 1.72-1.99 | removed |
| running blocks for a slice of 100 us, not 400, between looks at the sockets | 1.89, 2.01 | 1.79, 1.79 | removed |
| slices of 800 us | 1.72-1.81 | 1.70-1.90 | removed |
| no replay log, to see its cost | 1.95, 2.27 | 2.11, 2.28 | |
| one merge rather than 15, to see their cost | 1.46, 1.67 | 1.79, 1.79 | |

Two guesses were wrong: that prefetching would cure the misses, and that letters which keep their
places in memory would (the second gained 4 to 9% in a sweep by id, and nothing clear in Morton
order). Both hide latency, and neither moves fewer bytes. We suspect memory bandwidth, but did not
measure it. What is left of FINE is flat: the drill's own code is 35% of the profile, `Mailbox::put`
6%, and no other function over 4%.

## Commits of many small blocks
FINE with `--commit 20` makes 8 commits of 65,536 blocks. With a system call for each block on each
hop it took 3.76 and 3.85; with those frames batched, 3.21 and 3.47; with no commits, 1.8. That is
still 0.19 s for a commit, or 12 us for each of a machine's blocks. So `auto` prices a block at 512
bytes more than its size, and does not take a commit of tiny blocks for free.

## What it cost the census
`census --synthetic 16,16,1024,2048 --smooth 8 --blocks 16,1,8,8` at d38e0e9, twice each. Memory is
the machine's anonymous pages, sampled every 50 ms.

| | seconds | peak MB |
| --- | --- | --- |
| malloc as it comes | 0.78, 0.78 | 1,016, 1,015 |
| it keeps its memory | 0.73, 0.70 | 1,000, 1,000 |
| and has huge pages | 0.63, 0.64 | 1,054, 1,057 |
| the same, one round at a time | 0.71, 0.56 | 1,091, 1,028 |

A worker now keeps up to 1 GiB that it has freed, and 32 MiB of buffers.

## Huge pages went out again
The runs above followed one another closely, but a job mostly starts on an idle machine, where
[huge pages can be slow to get](census-memory.md). So we timed f9ccb4a, the last commit that asks for
them, with the kernel's huge pages on and off for the job, in turn. This was another host (32 Intel
cores, load 5 to 10), with 4 machines of 4 workers. Seconds:

| | with | without |
| --- | --- | --- |
| desk census from a file, after 9 idle seconds | 0.65, 0.66, 0.77 | 0.55, 0.56, 0.57 |
| the same, run after run | 0.51 to 0.73 | 0.47 to 0.55 |
| hot moving | 3.71, 3.91, 5.58 | 3.83, 3.85, 3.88 |
| FINE, 200 rounds | 1.52, 1.64, 1.80 | 1.74, 1.77, 1.94 |

They help FINE by about 7%, and cost the main job a sixth and the worst runs more. We removed them.
(They are back for small heaps that last, below.)

## The cost of a letter
**Problem.** FINE still took 2.2 times as long as MPI. These machines have no hardware counters, so
we counted with Callgrind: for each block and round the drill ran 3,400 instructions and the engine
about 4,400. One worker alone took 0.8 us for that, and one of 16 took twice as long or more, since
it waits for its neighbors and so keeps less in the cache. Both instructions and misses had to go.

### What was kept
| change | why |
| --- | --- |
| A batch (`Letters`) is packed as it fills. The same bytes are the frame, and one entry of the log. | A logged letter kept its buffer, so the next was written to fresh memory. Each was also serialized twice, field by field. |
| A pattern puts each letter in its place; nothing is sorted. | The sort, and at a merge's leader a sort of 4,095 |
| A bit for each runnable block (`RankQueue`), and a table from id to block | A heap and a binary search |
| Inline paths for a new buffer and for the next link in order | Three calls and a search for each message |
| What a letter's coming touches of a block is in one cache line. | |
| Prefetching: a block's list of letters when it wakes, their bodies and senders when it starts, and the room for its answers while it works | Each miss waited for the one before. |
| A heap of 4 to 48 MiB moves to huge pages after 16 rounds and 0.1 s. | The census that they slowed has 9 rounds, so it never gets them. |
| Work earns a worker up to 3 ms of looking for letters before it sleeps. | Blocks wait for their neighbors often, and briefly. |

The engine now runs about 3,300 instructions (counted before the last prefetches). The drill's own
code is unchanged. A receipt (a digest, for checking a replay) is still kept for each letter: a
replay makes other batches than the first run did, so a digest of a batch could not be matched.

### The trials
FINE, in seconds. Each table is from one host. The first two have 150 rounds, and two runs each.

| with a fixed place for each letter (2cb3343, "Try a fixed place for each letter in its mailbox, and ways of prefetching") | 1 run for each worker | 16 |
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

**Fixed places lost.** Writing a letter straight into its place reads that place first, which is a
miss: delivery took 15% of the profile, against 9% for appending to a list. So letters are appended,
and are put in order by their receiver, in memory that it has just used.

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

The last two have 300 rounds and packed batches, and give the median (and range) of five runs.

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
| always looking for 3 ms before sleeping | 2.87 (2.72-2.95) |

Several of these steps are within the noise one by one; huge pages gained 9% on one host and 2% on
the next. The wait is earned rather than fixed so that idle workers on a shared host do not burn it.

### HEAVY and the hot drills
Their gain is mostly a better [placement](placement.md#runs-that-fit-the-grid). Three quarters of
HEAVY is the drill's own sweep. From the same loop and flags, GCC 12 fuses pairs of passes in our
program and not in MPI's, so that ratio is not the engine's alone.

### What it cost the census
Nothing that we could measure. At desk size, synthetic, on a busy shared host, three runs each: 0.56
to 0.60 s before and 0.57 to 0.59 after, with a largest process of 73 to 77 MB and 72 to 78, and the
same catalog. That was before the longer wait.

### What is left
The drill's own code is still only about 30% of FINE's profile, and the kernel 16%. A letter is still
allocated, moved three times and freed. Letters that stay in place on each link could save a guessed
10 to 20%, but need a second way of delivery beside the one that replay uses; we did not build it.
Merges are about 8%. A plain merge still encodes and decodes each value inside a worker.
