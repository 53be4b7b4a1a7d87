# What a death costs the census

**Problem.** The number that matters most is the time of a census in which a machine dies. The *allowance* for a death is 3 s plus
a fifth of the undisturbed time. One early run missed it, and we had timed only one way of cutting the grid into blocks.

**Choices.** Lost blocks are loaded before a survivor's own; the census's replay log may grow while memory is spare; and blocks are
placed by how much sea they have. Each has a section below.

A *cut* such as 16,1,8,8 is the count of blocks along time, depth, y and x. *Desk size* is 16 snapshots, 4.3 GB in all.
Times are seconds from launch to exit on 8 machines of 1 worker, as the median (worst) of three, on a virtual machine of
32 AMD EPYC cores that ran nothing else. A machine stops by `SIGSTOP`. "Before" is b8d941b, run in turn with the new code.
Every catalog equalled the undisturbed one of both versions to the byte.

## The worst runs were probably the host's
In [the first series](results.md#the-first-series) each worst run was 2.5 to 2.8 s over its median. We suspected a timeout, a long callback or a
move, and ran b8d941b again, with its events and each worker's processor time (desk size, `--smooth 292`):

| run | undisturbed | its processor time | m0 stops at 60% | replay begins after |
| --- | --- | --- | --- | --- |
| 1 | 21.3 | 153 | 25.4 | 1.6 |
| 2 | 19.1 | 142 | 21.0 | 1.5 |
| 3 | 15.5 | 121 | 19.8 | 1.6 |

The same work took a quarter more processor time in one minute than in another, with nothing else running. No run had a
commit, a move or a late epoch, and the coordinator's death was noticed at most 0.2 s later than another's. The three old
worst runs were all 13 to 15% over their medians, as one slow minute would make them. Their logs are gone, so this is
an inference. Memory that the host has never given out is slow too: a first run took 29 s of system time, the next two 9.

It happened again with the new code, and worse. Desk size now needs `--smooth 460` to last 15 s:

| | runs made one after another | their processor time | made beside an undisturbed run: the death adds | processor time over that run's |
| --- | --- | --- | --- | --- |
| undisturbed | 17.2 (20.2) | 130 (143) | | |
| m5 stops at 40% | 20.6 (22.2) | 145 (146) | | |
| m0 at 60% | 26.8 (30.4) | 188 (210) | 1.5, 1.6, 5.4 | 1.13, 1.04, 1.12 |
| m3 at 80% | 25.5 (27.6) | 183 (196) | 3.0, 3.2, 4.5 | 1.11, 1.13, 1.15 |

One after another, the last two rows **missed** the allowance of 6.4 s. In the four slow runs every survivor was busy to
the end and used a quarter to a half more processor time than in the first repeat, and the host reported that it kept our
cores waiting. So we ran each death again at the same moment as an undisturbed job, on other cores (stops after 11 and 15 s
of about 21). All six then met the allowance, and the extra processor time was little more than the lost work.

## The floor
The seven survivors must also do the dead machine's eighth of the job, so a death adds at least a seventh of the
undisturbed time. It adds up to 1.5 s more if the survivors have nothing to do while it is noticed, which is so only near
the end or where ghosts cross machines. The benchmark's cut was already near that floor. Of nine other shapes, three
kinds were not.

| `--synthetic`; `--smooth`; `--blocks` | stops | before: undisturbed | before: with the death | now: undisturbed | now: with the death |
| --- | --- | --- | --- | --- | --- |
| 320,16,1024,2048; 8; 320,1,8,8 | m0 at 60% | 17.4 (20.4) | 20.2 (21.1) | 14.8 (16.2) | 17.1 (19.6) |
| 4,16,1024,2048; 600; 4,1,8,8 | m2 at 40% | 8.7 (9.4) | 13.9 (14.9) | 7.2 (7.6) | 8.8 (9.6) |
| 128,16,1024,2048; 8; 1,1,8,8 | m3 at 80% | 12.9 (13.3) | 25.7 (26.2) | 8.7 (9.1) | 11.2 (13.3) |

"Now" includes the faster [smoothing](census-speed.md#charting-the-coasts). The figures below are single runs on a **busy
shared host** of Intel cores.

## Lost blocks waited their turn (the second row)
A worker loaded a block only when none of those that it had could run. So where the dead machine shared a snapshot with
one survivor, the other six finished their own work before the replay began, and that survivor then did the rest of its
own alone. Lost blocks are now loaded at once (d6c5c21): 7.5 s against 8.7. On the benchmark's cut this made no
difference that we could see.

## The log filled (the third row)
A cut that leaves time whole sends 470 MB of ghosts from each worker. Its replay log, which keeps them for a recovery,
held 256 MB. So recovery was by rollback.

| option | |
| --- | --- |
| commit when the log fills | not built: it would copy whole blocks, only to avoid keeping their edges |
| spill it to the disk | not built: deep smoothing logs 300 MB/s on each worker, more than a disk takes |
| lift the limit for every job | the hot drill fills it too, and would pay for fresh pages that it now uses again |
| **lift it for the census** (f8fa468) | its state costs too much to commit, so it has the most to lose by a rollback |

`--replay-log MB` sets the limit for any job. Logs may always fill an eighth of the host's memory, and now grow beyond that
while less than half of it is in use. The price can be high: desk size with `--smooth 292` and cut 1,1,8,8 kept 21 GB of
logs, far over the census's allowance of memory, and spent a quarter of its processor time in the kernel.

Those blocks also took half a second for one callback, in which their worker neither sent nor read, and workers were idle
for over a third of the run. A block of many snapshots now takes them in batches of 4 million cells. Only the first batch
counts in `read_seconds`.

## We kept those logs, after a second look
The logs hold the ghosts that crossed machines: 8 bytes for each pass and each cell along a border. No choice of layer changes that.
We tried what could bound them on a quarter of desk size (1.07 GB, which is allowed about 2.1 GB), with `--smooth 292` and 8 machines
of 1 worker. These are single runs on a **busy shared host**; `--commit 54` cuts between batches, where the state is least.

| cut | option | s | processor, s | peak MB | written, MB |
| --- | --- | --- | --- | --- | --- |
| 1,1,8,8 | | 11.0 | 25.7 | 6,033 | 3 |
| | the same, when the host's noise drew a move and its commit | 14.4, 19.7 | 26.9, 28.3 | 4,765, 4,343 | 506, 338 |
| | `--replay-log 256`, so a late death rolls back | 6.6 | 23.8 | 2,645 | 3 |
| | `--commit 54` | 12.9, 19.0, 26.2 | 28.7, 29.7, 28.9 | 2,398, 2,377, 2,198 | 1,500 |
| | `--commit 18` | 36.8 | 34.8 | 1,685 | 4,485 |
| 4,2,8,8 | | 3.7, 5.7 | 17.2, 16.6 | 596 | 3 |
| default | | 3.9 | 16.1 | 597 | 3 |

We also ran `auto` and `--commit 54` at the same moment, three times, on 4 machines with moves turned off. The host gave each job under
one core, so the disk kept up and `auto` committed too. Medians: 28.7 s, 21.6 processor seconds and 2,152 MB against 27.0, 23.0 and 1,229.

- **Committing when the log fills** would work, and is cheap where the disk keeps up. But five commits wrote more than the input, since
  each copies all candidates so far. That is far beyond the 2% that `auto` may spend, and every run would pay for it.
- **A fixed limit** makes a late death cost most of the run again, and that is the number that matters.
- **Smoothing whole slices on other blocks** would remove the traffic. It is the default cut in disguise, and a third way to find candidates.

So the logs still use memory that is spare, and are dropped when it is not. The cure is the cut, as [cluster.md](../docs/cluster.md#cutting-the-census) now says.

## Land made the load uneven
With one snapshot, the busiest machine had twice the work of the idlest, and a replay was shared out by count. The census
now gives weights (0700967), from up to 128 rows of the first snapshot. For a deflated file it uses the chunks' sizes, and
inflates nothing. That land costs 0.3 of sea is a guess, which we did not tune.

| busiest worker's processor time over the mean, two runs | equal weights | by sea |
| --- | --- | --- |
| synthetic 1,32,8192,8192, cut 1,1,32,32 | 1.17, 1.16 | 1.09, 1.08 |
| the same with another seed and the default cut | 1.24, 1.22 | 1.15, 1.20 |
| a deflated snapshot of 24 levels, with more land below, 2 machines | 1.33, 1.28 | 1.08, 1.08 |

## What remains
- Eight lost blocks on seven workers cost a quarter of the run, not a seventh. Cut finer; the default does.
- A survivor that stalled on the dead machine gets as many lost blocks as one that ran on.
- Where a cut splits deflated chunks, every survivor inflates all the chunks that its share touches.
- Survivors could begin a replay before the silent machine has been declared dead. We did not build that: it gains at
  most 1.5 s, in some runs.
