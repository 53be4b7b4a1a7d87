# Staying within `--memory`

2027-01-05. All figures are from a busy shared host, so peaks and counts mean more than times. A peak is the largest sum of
the proportional set sizes (PSS) of one machine's processes, sampled from outside. The raw figures are in
[`memory.txt`](../bench/figures/memory.txt), except for the first table and the column "before" of the second, whose runs were not kept.
[docs/memory.md](../docs/memory.md) says what users see.

## The problem

`--memory` sized the census's windows by an estimate that nobody had checked, and did nothing else. An audit gave four machines
400 MB of state each, killed any process of a machine that went over 520 MB, and then took one machine away. Its blocks moved
to the others, which were killed 20 times, and the job failed without the word "memory". Deep smoothing with `--memory 64M`
peaked at 119 MB (166509b), since replay logs did not count.

## Spilling (3315ed3)

A worker writes the serialized states of the blocks that will run last to a file, and reads each back when a callback needs
it. These choices were made by argument, and only the result was measured:

- **Measure, do not count.** Serialized sizes miss the allocator's slack, the callbacks' arrays, the cache and the node. The
  resident size counts each inherited or shared page once for every process, which for a Python job is most of it. PSS is
  right, but reading it walks every page. So a process reads its resident size, the more often the nearer the limit is, and
  corrects that by PSS in at most 2.5% of its time. A job that is far from its limit reads one small file every 25 ms.
- **The block that ran most recently is spilled first.** Blocks run in cycles, so the least recently used block is the one that will be needed soonest.
- **Read back on use**, inside `BlockState::get`. The later levels of a merge do not touch the state, and so cost no I/O.
- **Spill in the middle of a round.** Blocks wait between sending and receiving, and hardly ever where a checkpoint is
  taken. `--check` already saves and restores the state before every callback, so this asks nothing new of a job.
- **Drop a large replay log before spilling.** That costs time only if a machine dies, where spilling always does.
- **A full disk makes a worker wait, and not fail.** Nothing is lost, and freeing the disk is enough for it to go on.

| job | limit | peak | written to the disk |
| --- | --- | --- | --- |
| 100 blocks of 4 MB, 3 rounds, 2 workers | none | 407 MB | nothing |
| the same | 96M | 72 MB | 516 MB |
| 4,000 blocks of 64 KB | 96M | 83 MB | 180 MB |
| 240 blocks of 2 MB on 3 machines, with commits and a death | 112M | 91 MB | 1,144 MB |
| the census with `--smooth 200 --blocks 1,1,8,8 --machines 4` | 64M | 49 MB | nothing; its replay logs were dropped 12 times |
| the audit's job (its own measure: resident anonymous memory) | 500M | 382 MB | not recorded; no kill, and the right answer |

A job that fits pays little. FINE on one worker took 9.0, 11.7, 10.0 and 8.5 s of user time before (166509b), and 9.1, 11.2,
10.2 and 8.7 s after (1763337), in turns. That is 1 to 3% more in three pairs of four, which this host cannot tell from noise.

## The census's estimate (31e69cd)

The old estimate was too high for the synthetic ocean, which has no input to hold, and far too low for compressed files. It
counted neither whole chunks nor the buffer in which each worker decodes one, and it assumed two batches in a cache that
the engine had limited to a third of the memory. The new one counts these and sizes the cache. Where memory is tight, a
worker also gives back its decoding buffer after each chunk: without that, 16 workers on deflated slices asked for 349M,
and with it for 129M.

| 1.1 GB, 4 workers | before: peak with `--memory 64M` | now: the least that it accepts | peak there |
| --- | --- | --- | --- |
| synthetic | 44 MB | 49M | 45 MB |
| contiguous | 43 MB | 65M | 45 MB |
| deflated slices | **104 MB** | 92M | 82 MB |
| deflated chunks of 8,1,134,200 | **120 MB**, reading the file 32 times in silence | 205M, and it says that it reads again | 176 MB |
| curvilinear (0.4 GB) | not measured | 196M | 163 MB |

| a census of 20 times `--memory`: 4 GB in 197M, 8 workers | peak | seconds (worst) | with no limit | ratio; 1.25 is wanted |
| --- | --- | --- | --- | --- |
| synthetic | 136 MB | 3.5 (4.2) | 2.9 (3.3) | 1.20 |
| contiguous | 120 MB | 2.3 (2.5) | 1.9 (2.4) | 1.23 |
| deflated slices | 142 MB | 12.2 (14.1) | 4.2 (4.4) | **2.9, missed** |

The deflated census reads no more bytes than with no limit, in 19.7 s of processor time against 15.6. But the limit leaves room for
batches of one slice, so only two to four of the eight workers have a chunk to inflate, and each of 240 batches waits for them.

Eight times the snapshots took 181 MB against 156 with no limit, which is 1.16 times and **misses** the 1.1 that is wanted. We
did not find out what grows. With `--memory 197M` it was 138 MB against 136.

## Windows against spilling

The same synthetic census, by the windows that it chooses, and as one window of batches of one level.

| snapshots, `--memory 197M` | windows | one window, spilled |
| --- | --- | --- |
| 24 (4 GB) | 1.28 s (worst 1.67), 136 MB | 1.23 s (worst 2.31), 164 MB, 33 MB spilled |
| 192 (32 GB) | 10.0 and 17.8 s, 138 MB | refused. With 1000M: 9.7 and 10.2 s, 393 MB, nothing spilled |

We had expected spilling to be much slower, and on the short series it is not: the census's states are small. But one
window has the ghosts of every snapshot in flight at once, and messages cannot be spilled, so its memory grows with the
series. It also has no cheap place to commit. **The census keeps its windows.** Spilling is there for an ocean with more
eddies than the estimate allows for, and for jobs that have no long axis.

## Wrong guesses, and what is left

- The first new estimate divided a batch's chunks among the machines. With `--blocks 1,1,8,8` on 4 machines, each needed
  all of them, and read the file 60 times. It now allows for machines that share chunks, and that run reads it once.
- The estimate for one large window is about twice the peak (715M asked for, 393 MB used), because it takes all ghosts to be
  in flight at once. A `--batch` that is given by hand can still outgrow the cache: one such run read its file six times,
  with no warning, and peaked at 201 MB in 197M.
- Two of the simulator's new seeds found a fault that has nothing to do with memory: with one disk full, a flapping machine
  was admitted for ever to be the result's second holder (f036251).
- Placement does not know how much each machine can hold. It finds out by trying, which can cost a recovery.
- A kill for lack of memory is tested with a real SIGKILL and a made-up counter, and not with the kernel's own killer.

## The targets, measured again (2b966d8)

These runs were on an idle host, with 16 workers and `--blocks 40,1,8,8` ([raw figures](../bench/figures/window-targets.txt)).

| a census of 20 times `--memory`: 10 GB in 512M | peak | seconds (worst) | with no limit | ratio; 1.25 is wanted |
| --- | --- | --- | --- | --- |
| synthetic | 364 MB | 1.29 (1.33) | 1.21 (1.26) | 1.06 |
| contiguous | 288 MB | 1.37 (1.37) | 1.29 (1.31) | 1.06 |
| deflated slices | 379 MB | 2.30 (2.39) | 1.73 (1.86) | **1.33, missed** |

With no limit, threads inflate on the host's 16 spare cores too. Each needs room for a whole chunk, which the limit does not leave.
The ratio therefore depends on the limit's size more than on the factor of 20. In single runs at b0ea0f5, 4.3 GB in 205M took 3.7 times as
long if deflated, and 1.8 to 2.4 times if contiguous, since all 16 workers then share one slice at a time. At ee5d9f2, 12.9 GB of
contiguous input in 614M took 1.7 times as long in the blocks that the census chose, of which each worker had only two.

With such large blocks the engine also spilled 949 MB of states, although the peak was only 418 MB of 614. It keeps room for two copies of
each state that is running, and the census had given that room to its cache. It no longer does (2b966d8), and the same run spills nothing.

**Eight times the snapshots** took 547 MB against 512, which is 1.07 times and meets the target. Part of what grew was spare buffers in
sizes that were no longer used, which now go back to `malloc` (0bd7f97). The rest is each worker's heap and the rings between
workers, which reach their greatest size over the first few windows. So a series of only one window needs less than a long one. On a busy
shared host, 1, 2, 4, 8 and 32 windows took 296, 407, 431, 457 and 477 MB. On four machines the standard input is a
[single window](window-length.md), and eight times as much took 1.26 times the memory.
