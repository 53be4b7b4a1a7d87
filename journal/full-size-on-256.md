# The full size on 256 machines, after the new roles, probes and relays

2027-01-05

> **Older figures.** [A later series](main-job-on-256.md) repeats the runs on 256 machines and those with repeated deaths, and [another](folding.md#on-separate-machines) the rehearsal.

This page records measurements and not a decision. It shows together what [the placement](roles-count-as-work.md), [the windows](windows-by-cores.md),
[the probes](failure-detection.md), [the relays](relays.md) and [joining through peers](joining-through-peers.md) give. The machines are virtual, have one core each,
and differ in speed by up to a factor of two. Their traffic goes through tunnels that use the same core, and *busy* counts those too.
[The raw figures](../bench/figures/scale-roles-and-probes.csv) name every run.

## The main job
This is the 3 TB census on 256 machines of 16 workers, to one CSV of 5.7 GB on one machine's disk. One machine is stopped silently, at a different round in each run.
The two commits took turns on the same machines, and every catalog had the known digest. We made only two runs of 8436f47.

| seconds | 8436f47 | 75ec6d93 | wanted |
| --- | --- | --- | --- |
| from the last launch to the catalog | 80.0, 77.3 | 34.7, **35.3**, 34.5 | 2.7 times as fast; **it is 2.2** |
| the same when the coordinator dies; one run | | 34.3 | |
| until the job begins | 2.4, 2.4 | 0.49, 0.51, 0.58 | 1: met |
| until the analysis is done | 63.4, 68.7 | 25.4, 29.3, 24.2 | |
| the median machine is busy | 21.3, 20.4 | 14.3, 15.0, 13.8 | |
| of which the job's processes are in the kernel | 8.0, 7.5 | 2.7, 2.4, 2.2 | |
| the whole time over that busy time | 3.8, 3.8 | 2.4, 2.4, **2.5** | 1.4: **missed** |
| the coordinator's machine is busy | 63.3 in the first | 7.3, 12.7, 12.6, which is 21 to 37% | 10%: **missed** |
| the writer's machine is busy | 59.8 in the first | 28.0, 28.7, 28.7 | |
| from the death to the replay, while survivors had work | | 1.5, 1.4, 1.8 | |

**The job now waits for its writer.** That machine has no blocks, but it is busy for 28 s of the 35, and the time hardly changes when the analysis ends 10 s sooner,
as it did in the run in which the coordinator died. Its link alone needs 8 s for those bytes and its disk 2 s. It receives each piece, stores it as a replica,
reads it back, decompresses it and writes it, all on one core. We have not profiled it at this size. Behind it come the slowest machines with blocks, which are
busy for 20 to 24 s. Only one of these runs moved any blocks, since four windows leave little time to learn the machines' speeds.

No healthy machine was evicted. When the coordinator died, its successor took over after 1.7 s, and began the new epoch after 2.0 s.

## On 64 machines
These runs have 4 workers on each machine, at 75ec6d93.

| job | undisturbed | disturbed | ratio | wanted |
| --- | --- | --- | --- | --- |
| 256 snapshots, with one machine at a fifth of its speed | 20.2, 19.2, 20.6 s | 19.6, 20.4, 21.0 s | 1.10, the worst over the best | 1.2: met |
| 1,024 snapshots with default options, and a death every 10 s; one run each | 54.3 s | 72.3 s | **1.33** | 1.3: **missed** |

Of the six deaths, the last was the writer's, 2 s before the end of the analysis. Its successor then needed 9 s to write the catalog again. The other five cost
about 10 s together. A new epoch followed those deaths after 0.9, 1.6, 1.5, 0.5, 1.5 and 1.5 s. The longer waits are the failure timeout, which applies while survivors
have work. We did not record when they became idle, so **the target of 0.5 s among idle survivors has not been measured on separate machines.**

## The rehearsal with 997 nodes
About 17 nodes of 4 workers share each of 59 machines, and the coordinator, two successors and two replicas have one each. These are single runs of 020d9377, with the
blocks of the full size and one level. Both gave the same catalog, and no healthy node was evicted.

| | a member dies | the coordinator dies | wanted |
| --- | --- | --- | --- |
| seconds to the catalog | 51.3 | 46.8 | |
| until the job begins | **6.0** | **5.0** | 2: missed. In the first run the last node existed only 0.1 s earlier, since 17 start on each core. |
| from the death to the takeover; to the new epoch | | 1.5; **4.1** | 2: missed, with busy survivors |
| the coordinator's machine is busy | **26%** | | 25%: missed |

The time of the member's death was not logged at that commit, so that wait is not known.

## On one idle host
This is the standard input in `--blocks 16,1,8,8`, on 8 local machines of 2 workers. Figures are the median (and the worst) of three alternating runs, and all catalogs
were the same. [The raw figures](../bench/figures/short-death.csv) are kept.

| seconds | 8436f47 | cabdc904 |
| --- | --- | --- |
| undisturbed | 0.59 (0.60) | 0.61 (0.65) |
| a member stops at round 2; at round 12 | 1.80 (1.84); 1.85 (1.88) | 0.89 (0.90); 0.87 (0.88) |
| the coordinator stops at round 2; at round 12 | 1.90 (1.91); 1.96 (1.98) | 0.92 (0.97); 0.89 (1.00) |
| a member stops at round 12, with `--recovery rollback` | 2.28 (2.34) | 1.37 (1.39) |
| in 8 windows, undisturbed | 0.77 (0.88) | 0.82 (0.82) |
| in 8 windows, a member stops at round 60: replay; rollback | 2.42 (2.44); 2.54 (2.62) | 1.19 (1.22); 1.37 (1.37) |

**A death adds at most 0.29 s, and the coordinator's 0.38 s,** where 0.5 s is wanted and 1.3 to 1.4 s was the figure before.

**Replay stays.** The failure timeout used to hide its gain. Now a death costs a third as much with replay as with rollback, and two thirds as much where the windows are short.

The census of 537 MB in `--blocks 1,1,8,8`, on 2 machines of 1 worker, took 0.43 (0.58) s at 8e203bc and 0.43 (0.60) s at 8436f47, beside 23.4 s for one run of the
reference ([raw figures](../bench/figures/two-machines.csv)). That is 27 times for each worker, and **20 in the worst run, where 30 are wanted.** Nothing that we changed bears on it.
Longer windows, other batches and no commits gained nothing. The job needs 0.8 s of processor time, where the census's own blocks need 0.55 s.
