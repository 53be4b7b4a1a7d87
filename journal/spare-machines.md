# One more window on fewer machines, and not cut snapshots

2027-01-05. This page changes the length of the windows that [windows by cores](windows-by-cores.md) chose.

## The problem, and how we knew
[On 256 machines](full-size-on-256.md), the analysis of the 3 TB census ended after 24 to 29 s through a death, while the median machine was busy for 14 s. We wanted the whole job in 1.4 times that.
A window had 256 snapshots, but five machines are reserved for roles. So five snapshots were cut into pieces for 160 machines, and a death added pieces to 32 more.

The logs of those runs also show that **the analysis takes about as long as its busiest machine is busy:** 25.4 s against 23.5 s, 24.2 against 24.0, and 19.5 against 19.8. Only the run that moved blocks took
much longer. So the waiting between windows is not the loss. What counts is how much the unluckiest machine has to do.

We tuned on 32 separate machines of one core with 16 workers each, and 130 snapshots, which is the same share. They are virtual, and their traffic goes through tunnels that use the same core.
All catalogs of one input had the same digest. [The raw figures](../bench/figures/scale-spare-machines.csv) name each run's commit.

## The options
These are the seconds until the analysis is done, at 83457a6a, with the window given by `--window`. Each figure is one run.

| snapshots in a window | windows | undisturbed | a machine dies in round 5 | the median machine is then busy |
| --- | --- | --- | --- | --- |
| 33, of which one is cut, as before | 4 | 18.1, 18.6 | 20.3, 20.9 | 14.3, 14.6 |
| 65 | 2 | | 20.7 | 15.0 |
| **26, which leaves six machines spare** | 5 | 18.0 | **18.3** | 13.9 |

A fifth window costs no more than the cuts did. And spare machines take the roles and a dead machine's blocks, so that neither slows a machine that has a snapshot.

**A calibration at the start** would have let the slowest machines be the spare ones. We timed a stencil of 10 ms on all 32 at the same moment, four times ([raw figures](../bench/figures/scale-calibration.csv)).
All have the same processor, and one machine's timings differed by up to 2.5 times. One timing correlated with the machine's busy time in the next census by 0.43, and the median of four by 0.68.
Timings of a sort, of copying and of fresh pages did worse. Joining takes 0.3 s in all, which allows one timing, so we did not build it.

**Replacing the slowest machine by a spare while the job runs** needs to know which it is. We logged what the coordinator hears, twice a second. The machine that lagged most was another in nearly every window.
The workers' timings made healthy machines seem up to 2.8 times as slow, and hardly showed one that we had slowed by 1.6. That one cost 0.9 s. So only [a starved machine](one-rule-for-moves.md) is replaced.

**Dealing out snapshots late,** to whichever machine is idle, was not built. Tracks and the catalog's order make each window wait for all of its snapshots, and a machine has just one in a window, so there is nothing to deal.
It would need windows that overlap, which the rounds do not allow.

## The choice (aab2a50e)
- The census predicts a window's time as the snapshots on its busiest machine, plus a quarter if any is cut, and takes the length that ends the job soonest. It does not count on two machines of every 32.
  For 1,024 snapshots that gives 5 windows of 205 on 256 machines, and 18 of 57 on 64. On 1,000 machines it stays one window with cuts, since a second would double the time.
- The machines that are left without a snapshot are first of all those with roles.
- Lost blocks of a group go only to spare machines, if those have room for them. That takes at least two.

## A late death replayed up to three windows
Only two of the four ends of windows were committed, and on 256 machines only one. We had blamed the late announcement of the first checkpoint. The cause was the estimate of a checkpoint's cost, which is to stay below a tenth of the run.
It counted the wait for the output's replicas, and took the round trips of saving 6.5 MB for the speed of the disk, although no block waits for either. Now the output is left out, only checkpoints of 16 MB are timed,
and the next is asked for early by as long as the last took to come (6971bdf2, 3d0ce87a). The wait for the output counts in the price of a move instead, where all blocks do wait.

## Against the targets
These also have [the savings in busy time](less-busy.md). Times are from the last launch to the catalog, at 3d0ce87a and the same code later.

| on 32 separate machines | before | now | wanted |
| --- | --- | --- | --- |
| 16 workers each; a machine dies in round 5 | 20.6, 21.2 s | 16.1 to 17.6 s in six runs | |
| that over the median machine's busy time | 1.44, 1.45 | 1.31 to **1.46** | 1.4: missed in two of six |
| the same with a death in the second or the third window | | 18.7, 18.6 s, or **1.47, 1.50** | 1.4: missed |
| 33 snapshots, 4 workers: the share of 1,000 machines. The analysis, through a death | 5.3 s | 4.8, 5.1, 5.1 s | 10 s on 1,000 |
| one machine at a fifth of its speed, over an undisturbed run; 4 workers | | 1.07, 1.05 | 1.2 on 64 |
| 480 snapshots with default options and a death every 10 s, over an undisturbed run; one run each | 1.50 at 6971bdf2 | 47.3 s over 36.9, or 1.28 | 1.3 on 64 |

The ratio has hardly changed, since the median machine has less to do as well. The busiest of 26 machines is busy for 1.25 to 1.35 times as long as the median, and the busiest of 205 will be worse.
A death after the first window costs about 2 s more, of which 1.5 s is the failure timeout. None of these runs was on 64, 256 or 1,000 machines, and the last row's did not reach the writer's death.

## What it costs
Where the snapshots fit the machines exactly and none dies, a spare machine is a loss. From 32 machines on, a long job gives up as much as a sixteenth of them, although machines of many cores need none for their roles.
Input whose chunks span several snapshots keeps the old rule.

## Wrong guesses
- **That the machines differ in speed by a factor of two.** One of 256 was 1.5 times as slow in three runs, and set the pace of each. The rest differ by an eighth, and much of that changes within seconds.
- **That the death made the runs on 256 machines slow.** The one quick run was the one in which that slow machine was not among the busiest.
