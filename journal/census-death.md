# What a death costs the census

2027-01-04

> **Replaced in part.** The census now goes by [windows](windows.md), with a commit between them, and [a death is noticed sooner](failure-detection.md) than after 1.5 s.
> Chunks are [inflated once](chunk-cache.md), and not by every survivor.

## The problem
The figure that matters most is the time of a census in which a machine dies. The target is that a death adds at most 3 s plus a
fifth of the undisturbed time. One early run missed that, and we had timed only one decomposition of the grid into blocks.

There is a floor. With eight machines, the seven survivors must also do the dead machine's eighth of the job, so a death adds at
least a seventh of the undisturbed time. It adds up to 1.5 s more if the survivors have nothing to do until the death is noticed,
which happens only near the end, or where ghosts cross between machines. The benchmark's decomposition was already near that
floor. We tried nine other shapes, and three kinds were not near it.

The times are seconds from launch to exit on 8 machines of 1 worker, as the median (and the worst) of three runs, on a virtual
machine of 32 AMD EPYC cores that ran nothing else. A machine is made to hang by `SIGSTOP`. A decomposition such as 16,1,8,8
counts the blocks along time, depth, y and x. "Before" is b8d941b, which was run alternately with the new code. Every catalog was
the same to the byte as the undisturbed one of both versions.

| `--synthetic`; `--smooth`; `--blocks` | which machine hangs, and when | before: undisturbed | before: with the death | now: undisturbed | now: with the death |
| --- | --- | --- | --- | --- | --- |
| 320,16,1024,2048; 8; 320,1,8,8 | m0 at 60% | 17.4 (20.4) | 20.2 (21.1) | 14.8 (16.2) | 17.1 (19.6) |
| 4,16,1024,2048; 600; 4,1,8,8 | m2 at 40% | 8.7 (9.4) | 13.9 (14.9) | 7.2 (7.6) | 8.8 (9.6) |
| 128,16,1024,2048; 8; 1,1,8,8 | m3 at 80% | 12.9 (13.3) | 25.7 (26.2) | 8.7 (9.1) | 11.2 (13.3) |

"Now" includes the three choices of this page, and also the faster [smoothing](census-speed.md#a-mask-of-the-coasts).

## The options and the choices
We made three changes. Lost blocks are loaded before a survivor's own, the census's replay log may grow while memory is spare, and
blocks are placed by how much sea they have. The figures in this section are single runs on a **busy shared host** with Intel
cores.

### Lost blocks are loaded first
This was the cause in the second row. A worker loaded a block only when none of the blocks that it had already loaded could run.
Suppose that the dead machine shared a snapshot with one survivor. That survivor had to wait for the replay, but the other six
finished their own work before they began it, and that survivor then did the rest of its own work alone. Lost blocks are now
loaded at once (d6c5c21), which took 7.5 s against 8.7. With the benchmark's decomposition it made no difference that we could
see.

### The replay log may grow
This was the cause in the third row. A decomposition that does not divide the time axis sends 470 MB of ghosts from each worker.
The replay log, which keeps them for a recovery, held only 256 MB, so the recovery was a rollback.

| option | verdict |
| --- | --- |
| Commit when the log fills. | Not built. It would copy whole blocks, only to avoid keeping their edges. |
| Spill the log to the disk. | Not built. Deep smoothing logs 300 MB/s on each worker, which is more than a disk can take. |
| Lift the limit for every job. | The hot drill fills its log too, and would pay for fresh pages where it now reuses old ones. |
| **Lift the limit for the census** (f8fa468). | Its state costs too much to commit, so it has the most to lose by a rollback. |

`--replay-log MB` sets the limit for any job. The logs may always fill an eighth of the host's memory, and they now grow beyond
that as long as less than half of the memory is in use. The price can be high. The 4.3 GB input (16 snapshots) with `--smooth 292`
and `--blocks 1,1,8,8` kept 21 GB of logs, which is far over the census's target for memory, and spent a quarter of its processor
time in the kernel.

With that decomposition, one callback also took half a second, during which its worker neither sent nor read, and workers were
idle for over a third of the run. So a block that has many snapshots now takes them in batches of 4 million cells. Only the first
batch counts in `read_seconds`.

### A second look at those logs
The logs hold the ghosts that crossed between machines, which is 8 bytes for each pass and each cell along a border. No choice of
the ghost layer's width changes that. We tried the ways to bound them on a quarter of the input (1.07 GB, for which the target
allows about 2.1 GB of memory), with `--smooth 292` and 8 machines of 1 worker. These are single runs on a **busy shared host**.
`--commit 54` takes its checkpoints between batches, where the state is smallest.

| `--blocks` | option | s | processor, s | peak MB | written, MB |
| --- | --- | --- | --- | --- | --- |
| 1,1,8,8 | | 11.0 | 25.7 | 6,033 | 3 |
| | the same, when the host's noise caused a move and its commit | 14.4, 19.7 | 26.9, 28.3 | 4,765, 4,343 | 506, 338 |
| | `--replay-log 256`, so a late death rolls back | 6.6 | 23.8 | 2,645 | 3 |
| | `--commit 54` | 12.9, 19.0, 26.2 | 28.7, 29.7, 28.9 | 2,398, 2,377, 2,198 | 1,500 |
| | `--commit 18` | 36.8 | 34.8 | 1,685 | 4,485 |
| 4,2,8,8 | | 3.7, 5.7 | 17.2, 16.6 | 596 | 3 |
| default | | 3.9 | 16.1 | 597 | 3 |

We also ran `--commit auto` and `--commit 54` at the same moment, three times, on 4 machines with moves turned off. The host gave
each job less than one core, so the disk kept up and `auto` committed too. The medians were 28.7 s, 21.6 processor seconds and
2,152 MB for `auto`, against 27.0, 23.0 and 1,229.

- **Committing when the log fills** would work, and is cheap where the disk keeps up. But five commits wrote more than the whole
  input, since each copies all the candidate cells so far. That is far beyond the 2% of the run that `auto` may spend, and every
  run would pay for it.
- **A fixed limit** makes a late death repeat most of the run, and the time with a death is the figure that matters.
- **Sending whole slices to other blocks to be smoothed** would remove the traffic. But that amounts to the default decomposition,
  and would be a third code path for finding candidate cells.

So the logs still use memory that is spare, and are dropped when it is not. The real cure is to choose another decomposition, as
[cluster.md](../docs/cluster.md#dividing-the-census-into-blocks) now says.

### Blocks are weighed by their sea
Land costs less than sea. With a single snapshot, the busiest machine had twice the work of the idlest, and the blocks of a replay
were shared out by their number alone. The census now gives each block a weight (0700967), from up to 128 rows of the first
snapshot. For a deflated file it uses the chunks' compressed sizes, and inflates nothing. That land costs 0.3 as much as sea is a
guess, which we did not tune.

| busiest worker's processor time over the mean, two runs | equal weights | by sea |
| --- | --- | --- |
| synthetic 1,32,8192,8192, `--blocks 1,1,32,32` | 1.17, 1.16 | 1.09, 1.08 |
| the same with another seed and the default decomposition | 1.24, 1.22 | 1.15, 1.20 |
| a deflated snapshot of 24 levels, with more land below, 2 machines | 1.33, 1.28 | 1.08, 1.08 |

## Wrong guesses
**We blamed our own code for the worst runs, and they were probably the host's.** In
[the first series](first-results.md#the-first-series), each worst run took 2.5 to 2.8 s longer than its median. We suspected a timeout,
a long callback or a move. So we ran b8d941b again, recording its events and each worker's processor time, on the 4.3 GB input
with `--smooth 292`:

| run | undisturbed | its processor time | m0 hangs at 60% | replay begins after |
| --- | --- | --- | --- | --- |
| 1 | 21.3 | 153 | 25.4 | 1.6 |
| 2 | 19.1 | 142 | 21.0 | 1.5 |
| 3 | 15.5 | 121 | 19.8 | 1.6 |

The same work took a quarter more processor time in one minute than in another, with nothing else running on our machine. No run
had a commit, a move or a late epoch, and the coordinator's death was noticed at most 0.2 s later than another machine's. The
three earlier worst runs were all 13 to 15% over their medians, which is what one slow minute would do. Their logs are gone, so
this is an inference. Memory that the host has never given to the virtual machine is slow too: a first run took 29 s of system
time, and the next two took 9.

It happened again with the new code, and was worse. That input now needs `--smooth 460` to last 15 s:

| | runs made one after another | their processor time | made beside an undisturbed run: the death adds | processor time over that run's |
| --- | --- | --- | --- | --- |
| undisturbed | 17.2 (20.2) | 130 (143) | | |
| m5 hangs at 40% | 20.6 (22.2) | 145 (146) | | |
| m0 at 60% | 26.8 (30.4) | 188 (210) | 1.5, 1.6, 5.4 | 1.13, 1.04, 1.12 |
| m3 at 80% | 25.5 (27.6) | 183 (196) | 3.0, 3.2, 4.5 | 1.11, 1.13, 1.15 |

In the runs that were made one after another, the last two rows **missed** the target, which allowed 6.4 s. In the four slow runs,
every survivor was busy to the end and used a quarter to a half more processor time than in the first repeat, and the host
reported that it was keeping our cores waiting. So we ran each death again at the same moment as an undisturbed job, on other
cores, with hangs after 11 and 15 s of about 21. All six runs then met the target, and their extra processor time was little more
than the work that was lost.

## What remains
- Eight lost blocks on seven workers cost a quarter of the run and not a seventh, since one worker gets two. Smaller blocks avoid
  that, and the default decomposition has them.
- A survivor that was stalled by the dead machine gets as many lost blocks as one that ran on.
- Where the blocks split deflated chunks, every survivor inflates all the chunks that its share touches.
- Survivors could begin a replay before the silent machine has been declared dead. We did not build that, because it gains at most 1.5 s, and only in some runs.
