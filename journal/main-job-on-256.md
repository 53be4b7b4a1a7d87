# The main job on 256 machines, with spare machines and a cheaper writer

2027-01-05

This page records measurements and not a decision. It repeats [an earlier series](full-size-on-256.md) after [the spare machines](spare-machines.md), [the savings in busy time](less-busy.md),
[the packed rows](one-writer.md) and [the folding of progress](folding.md). The machines are virtual and have one core each. Their traffic goes through tunnels that use the same core,
and *busy* counts those, and also the time that the hypervisor withholds. [The raw figures](../bench/figures/scale-main-job.csv) have every run.

## Through a silent death
This is the 3 TB census on 256 machines of 16 workers, to one CSV of 5.7 GB on one machine's disk. A machine that has blocks is stopped silently, at a different round in each run.
Every catalog had the known digest. Snapshots 700 and 701 of the first were also checked against the reference, whose 76,001 eddies they matched.

| seconds | 8436f47 | e8a00301 | wanted |
| --- | --- | --- | --- |
| from the last launch to the catalog | 67.3, **68.8**, 54.3 | 23.0, 23.4, **24.1** | 2.7 times as fast |
| until the job begins | 2.5, 2.0, 2.0 | 0.54, 0.64, **0.68** | 1: met |
| until the analysis is done | 56.2, 57.2, 37.4 | 20.1, 20.7, 21.1 | |
| the median machine is busy | 18.5, 19.7, 17.3 | 12.8, 12.9, 12.7 | |
| of which the job's processes are in the kernel | 6.2, 6.3, 5.6 | 1.1, 1.1, 1.1 | |
| the whole time over that busy time | 3.6, 3.5, 3.1 | 1.80, 1.82, **1.89** | 1.4: **missed** |
| the busiest machine is busy | 49.1, 52.0, 40.5 | 18.4, 21.1, 19.4 | |
| the writer's machine is busy | 48.0, 52.0, 38.6 | 16.1, 13.7, 16.7 | |
| its link alone; its disk alone | 8.7 to 9.8; 1.8 to 2.1 | 6.8 to 7.6; 1.5 to 1.9 | |
| the coordinator's machine is busy | 49.1, 47.7, 39.3 | 6.3, 4.9, 4.3, which is 18 to **27%** | 10%: **missed** |
| of which the job's processes | | 7 to 9% | |
| from the death to the replay, while survivors had work | | 1.46, 1.39, 1.46 | |

**The job is 2.85 times as fast as at 8436f47, by the worst run of each, and 2.9 times by the medians.** The old commit's runs differ widely, and its best is only 2.25 times our worst.
We did not find out why that one was quick. These machines were quicker than those of the earlier series, on which 8436f47 took 77 to 80 s.

The three runs of 8436f47 in the table came a few minutes after ours, and not in turn with them. We did first run the two in turn, but spoiled the old commit's runs:
the machine that had been stopped in the run before came 32 s late, so each waited 10 s more to begin, and one lost no machine. They took 76 to 79 s, or 63 to 67 s from the beginning of the job.
They are in the raw figures as `m-old1` to `m-old3`, whose times count from that late machine.

| other faults, one run each | to the catalog | |
| --- | --- | --- |
| the coordinator dies after 10 s | 23.0 s | Its successor took over after 1.0 s, and began the new epoch after 1.2 s. |
| the writer dies after 10 s | 23.0 s | The next replica wrote the catalog. |
| other programs leave one machine a fifth of its core | 23.0 s | It was evicted after 5.9 s, and its blocks were replayed. The job took 1.9 s to begin. |

No healthy machine was evicted at e8a00301.

## What the job waits for now
- **The unluckiest machine, for about 7 s.** The analysis lasts about as long as the busiest machine is busy, which is 1.4 to 1.6 times the median. A machine has one snapshot in each window, and
  [windows cannot overlap](spare-machines.md#the-options), so nothing evens that out.
- **The writer, for 2.7 to 3.0 s** after the analysis. That is the last window's fifth of the rows. `blockwork report` named that machine first in every run.
- **A fifth of the machines have no blocks.** They make a death cheap, and shorter windows would use more of them only by cutting snapshots.

Only one or two of the four ends of windows were committed, where 32 machines commit nearly all. We have not found out why. It cost little here: the run with the latest death took 1.1 s longer than that with the earliest.

## A death every 10 s, on 64 machines
This is the same ocean with default options and 4 workers on each machine, at e8a00301. Each pair of runs had 64 machines of its own, and all catalogs had the same digest.

| seconds | undisturbed | with deaths | ratio; 1.3 is wanted |
| --- | --- | --- | --- |
| the first 64 | 39.4 | 46.8 | **1.19** |
| the second | 37.2 | 41.8 | 1.12 |
| the third | 42.9 | 47.5 | 1.11 |

Each run had four deaths, of which the third was the coordinator's. That machine has no blocks, so there were three replays. The runs ended before the sixth death, which would have been the writer's.
