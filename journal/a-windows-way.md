# What a computed window waits for, and how a job that slides ends

2027-01-08.

## The question, written before the run
On [256 machines](sliding-on-256-machines.md) the first windows were accepted 1.4 s later than seemed possible, and the last machine ended 1.8 s after the median one.
On one host a trace shows neither: a seam arrives within 20 ms, and a window is accepted 0.1 s after it is computed. So the cause lies in what only separate machines have.

1. Where does the time go between a window's being computed and its rows' leaving: slow machines, seams, the scan, or the coordinator?
2. What does a team cost on new paths, and is the end sooner without teams, or if slow machines leave the last windows to fast ones?
3. What is the system time of the first two seconds?
4. Have notices, the lasting copy and a stripe's third holder made the job slower?

Paths go cold only in a network of more than 256 machines, so we use 256 and three for etcd.

## The runs
The machines had one core and four workers each. Their traffic goes through tunnels that use that core, and their speeds vary. The build was bad99fff, with a note for each task and each value sent, and with switches.
*First changes* are the warm workers, the standbys and the rule for slow machines of the next table. Each row is one run, in this order, and the machines were numbered anew for each so that their paths were new.
m7 dies silently after 5 s. Every catalog of the full size had the known digest. [The records](../bench/scale/timings-traced.csv) have more columns. It all took 36 core-hours.

| job | build | the job begins | the analysis is done | the catalog is there |
| --- | --- | --- | --- | --- |
| 1,024 windows; the machines' first job, with a profiler on seven | before | 0.5 s | 9.7 s | 22.3 s |
| 1,024 windows | first changes, and no teams | 0.5 | 9.4 | 18.1 |
| 263 windows, as in 1,024 on 997 machines; no death | before | 0.5 | 4.2 | 6.9 |
| 1,024 windows | before | 0.5 | 9.0 | 19.5 |
| 1,024 windows | first changes | 0.5 | 9.5 | 16.5 |
| 263 windows; no death | first changes, and no teams | 1.8, for a reason that we did not trace | 5.1 | 8.1 |

The writer's own time varies by seconds from one machine to the next, so the last column does not establish a gain.

## The answers
1. **It is the slow machines, and not the seams.** A window took 0.8 to 3.4 s, with a median of 1.4, and the prefix waits for the slowest. A seam is on its way for 0.07 to 0.1 s, and no first contact took more than 0.26 s.
   In the fifth run the first 240 windows were computed by 3.4 s, joined by 3.7, accepted by 4.1, and known to the writer by 4.5. The next ones were in the queues of the same slow machines, or of the dead one.
   So the writer printed 255 windows, stood idle for 2 s, and got all the rest at about 8.7 s.
2. A team of any size from 2 to 16 took 0.63 to 1.5 s, where a fast machine alone takes 0.9 to 1.1. In a team of 16 each machine worked for 0.1 s of that.
3. It is memory that the virtual machine has never touched. In the first run, the kernel's first write to new pages was 21% of one machine's first 3 s. System time in the job's second second fell from 34% in that run to 23% in the next, and then stayed at 12%.
4. No. With the same death, 9b558fe6 needed 9.5 s for the analysis and 18.6 s for the catalog.

Four windows as a job of their own took a machine 5.3 s. So the analysis took **1.6 to 1.7 times the useful work**, which is worse than the 1.4 to 1.5 that we had estimated from processor time.

## What we tried
The figures in seconds of *analysis* and *catalog* are simulated, for 256 machines and 1,024 windows. Each is the mean of 8 seeds. The machines' speeds vary much as the real ones did, and the writer is taken to need 8 ms for a window.
The simulator's analysis is about 1 s shorter than the real one. **Only the first changes have run on separate machines.** Commit aa87a0de has the switches and the trace.

| change | by itself | kept |
| --- | --- | --- |
| A join runs on a worker that computes, and not on an idle one that must share the core and touch new memory. | On the real machines a first join took 0.17 s at the median and 0.37 at the ninth decile. It now takes 0.10 and 0.16. | yes |
| No queues in the last four turns, if windows are long and nothing is read ahead. | With a death at 4.5 s the analysis falls from 7.52 to 6.84 s, and the catalog from 11.17 to 10.77, or from 12.38 to 11.23 in the worst seed. Without a death the analysis falls from 7.06 to 6.88. | yes |
| Lost segments may go to the standbys. | With a death in the first window, the catalog falls from 11.62 to 11.10 s. | yes |
| A team is taken to cost 0.1 s and half a window, up to 0.7 s. It must be 1.4 times as quick as one machine. | It follows from answer 2. The simulator's teams are cheap, so it can show no gain. | yes |
| A machine without a queue reports accepted pieces at once. | Not timed. They waited for a heartbeat, which is up to 0.17 s on 256 machines and 0.67 s on 1,000. | yes |
| Folds go to a spare worker. | Not timed. One fold had pushed a join to an idle worker, where it took 0.6 s. | yes |
| A slow idle machine leaves one of the last windows to a fast busy one. | The analysis falls from 7.06 to 7.04 s. Duplicates already do that. | no |
| A window that is 40% overdue is duplicated. | 7.06 to 7.08 s; and on 997 machines, in six seeds, 3.31 to 3.39. | no |
| A duplicate need not be 1.5 times as quick. | With the other changes, 6.78 to 6.69 s; but 2.88 to 3.08 on 997 machines, in four seeds. | no |
| Compress the seam. | zstd makes it 2.8 times smaller for 35 ms of processor time. We estimate that this saves 38 ms on those tunnels, and less on any real network. It was not built. | no |

With all of the simulated changes and a wider spread of speeds, the analysis through a death falls from 7.96 to 7.47 s, and the catalog from 11.92 to 11.09, in ten seeds. So we do not expect the target of 1.3 to be met.
What remains is the slowest of the windows that begin last. Only a report of each window's progress could tell that one from the others in time.

A census of files keeps its queues, since it reads ahead. So it still has the stall of answer 1 if its machines are uneven and its job is short.

**A story that had passed by luck.** Without a queue, the machine of `AnotherMachineFinishesTheWindowsOfOneThatHangs` finished a window before it hung. The commit then waited 30 s for it to compare its input.
Such a machine is now evicted after 4 s, and the job takes 9.8 s where it took 32. The first version of that rule evicted a job's only machine, which seed 61723000125 found.

## The commit's lag after a loss
We traced one run of [the spot run's small copy](spot-run.md). After the notices, up to 33 computed windows waited for their commit, and that lasted 35 s. It had two causes.

- Two lost windows went ahead of one machine's queue, which was then two turns late. The dealer now counts that against the machine. We did not run it again; in the trace, the other windows held the commit until 111 s and these until 129.
- A lost window had not been read ahead, and took up to 24 s where others took 10 to 14. That remains. It could wait its turn behind the window that has been read ahead, but that would cost a turn wherever the store is not the limit.

## Two figures that were missing
**Commits.** We ran 320 snapshots of 16 x 1200 x 1800 on four machines, seven times with about one commit a second and seven times with none. The host had a load of over 100, so we compared all processor time with that of the census's own functions.
Commits added 0.8% on average, and from -1.7 to 3.0% in single pairs. The median wall times were 10.2 s with commits and 10.4 s without, but the worst were 16.4 and 13.4. So the target of 2% is met in processor time, and is not established in wall time.

**The dealer.** The simulator's jobs carry a list of all their windows, so a million do not fit in its memory. We drove the real `Dealer` with made-up heartbeats of 1,000 machines instead, on that busy host.

| machines | segments | simulated seconds; at best | the dealer's share of a core |
| --- | --- | --- | --- |
| one core, windows of 1.5 s | 1,000,000 | 1,606; 1,600 | 15%, and 24 ms for its longest decision |
| eight cores, windows of 8 s | 689,000, when our time limit ended it | 710; 698 | 35% |

Its cost grows with the open segments, since each decision writes every deal anew, and not with the length of the job.
