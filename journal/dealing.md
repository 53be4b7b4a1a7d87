# Dealing a long record out, and committing its prefix

8 January 2027.

## The problem, and how we knew

All machines entered and left each window together. On 256 separate machines the census's analysis therefore took over twice the median machine's
processor time, and a death every 2.5 s among 12 machines made it 2.6 times as long. The 3 TB census made no commit on 997 machines. Three attempts at
tuning the length of windows had not helped.

## The choice

[The README of the code](../src/protocol/segments/README.md) describes it. These are the decisions, and what each was weighed against. Only the options
that have figures were built.

- **Verify, and do not track lineage.** Each seam and scanned value could have named the attempts that went into it. But then a death voids all later work,
  even if the window that is computed again has the same bits. We compare digests at acceptance instead. Safety is then one condition in one function, and the
  scan, the duplicates and the dealing can be wrong without harm.
- **The scan runs between nodes.** Through the coordinator, 1,024 values of the census would be hundreds of megabytes on one link. A chain waits for a busy
  worker at each of 1,000 machines. A tree of 32 ways has few steps, but each machine would fetch up to 62 values. We use four ways, with about four fetches for a segment.
- **The scan's root is the lowest open segment.** With the commit as its root, accepted segments would have to go on folding. We feared that a moving root would keep
  naming new peers, whose first packets can take seconds. It does not: laid out as a skip list, a moving root only shortens each list.
- **Requests wait at the sender.** A node asks for a seam as soon as it is dealt the next segment, so the connections are open long before the seam exists.
- **Acceptance begins again in each epoch.** It could have been kept when the coordinator stays. But then a new coordinator would take a path that is seldom run.
- **A run up to a chunk's end is several short segments.** One long segment would hold up the commit, and could not be duplicated in part.
- **One rule makes all duplicates.** Idle machines attempt a segment, alone or as a team, if they expect to be 1.5 times as quick. That covers a slow machine, a hung
  callback, a busy snapshot and the last 27 of 1,024 snapshots on 997 machines.

## Figures

These are simulated seconds from the first callback to the last, in `tests/simulation/stories/sliding_test.cpp`. A window has 16 blocks, and seams cost no time
on the wire. The large jobs pay for each packet and handshake as our one-core virtual machines did. Real processes are timed by `bench/sliding.py`.

| job | the work over the machines | took |
| --- | --- | --- |
| 24 machines, 1,024 windows of 1 s | 42.7 | 43.2 |
| 24 machines, 3,000 windows of 50 ms | 6.25 | 6.5 |
| 256 machines, 1,024 windows of 3 s | 12.0 | 14.0 |
| 997 machines, the same windows; two turns would take 6 | 3.1 | 4.6 |
| 1,000 machines, 2,000 such windows, and the coordinator dies | 6.0 | 7.9 |
| 8 machines, of which one has a quarter of its speed; 30.1 without it | 33.1 | 33.8 |
| 12 machines, windows of 1 s, a death and a new machine every 2.5 s; 30.4 without | 30 | 33.6 |

In one run of 100,000 windows of 0.25 s on 1,000 machines of four cores, the dealer kept up with 16,000 windows a second. It used about a fifth of a real core.

## What failed

**Frequent deaths fed on themselves.** At first a lost segment was dealt again when its machine was evicted, to the machine with the shortest queue. Noticing took 1.5 s, waiting for
a free core 0.5 s and computing 1 s, which is longer than the 2.5 s between deaths. So the prefix fell ever further behind, and each death took more finished windows with it. The job
took 44.6 s, and computed 521 windows for 360. Three changes brought that to 33.7 s and 389 windows; we did not time them apart.

- A segment is dealt again once its machine has been suspected for 0.3 s.
- It goes to the machine whose core will be free first.
- After a failure, the time between commits is a tenth of the time since that failure.

Longer windows leave less room. With 24 such deaths, 60 s of work took 72 to 75 s in windows of 2 or 3 s, which is at the limit of a quarter. In windows of 0.2 s it took 64 s with one seed.
With another the job paused: a new replica of the output needed over 4 s to follow a log of 2,000 rounds, and the last holder died before that.

**One easy window earned a long queue.** A machine's queue followed from the time of its first window. Among 1,000 machines some first windows are far quicker than the rest, and all
later segments then waited for those machines. The run of 100,000 windows took 10.7 s for 6.25 s of work. We suspected the scan, but it had reached 80,000 windows within 10 ms
of the last join. A queue now grows only with the number of windows that have been timed, and the run takes 8.2 s.

**The last window on a machine waited for at most a quarter of its cores,** so that one stuck worker could not hold it up. Five windows of 8 s on eight cores then took 8.4 s. Waiting
for its whole share takes 6.4 s, and behind a stuck worker that costs only one window's time over all cores.

**The lowest segment could wait for ever for a team.** It ignored the bound on memory, but still needed idle machines. A full machine with a queue never becomes idle. The
simulator met this in 2 of 20,000 seeds. Such a machine now counts as free for the lowest segment.

**A step that crashed in every window was not blamed on the job.** Failures were alike if they were in one round, and now each machine is in a round of its own. On 33 machines
the record's list of 32 incidents never held two of one window. A job that slides now also fails once nearly all machines have failed in the same step.

**A planted bug that accepted any seam was never caught by the checker of seams.** An attempt is finished only with a carry that ends in the seam that it took. So a wrong seam came
with a wrong carry, and the checker of segments spoke first. The planted bug now removes both checks.

## What is left

- A job on one machine never duplicates a window, so a very busy one that began on one core ends there.
- A commit waits for each machine that has worked on it to compare its input. If all workers of such a machine are in long callbacks, it waits for one of those.
