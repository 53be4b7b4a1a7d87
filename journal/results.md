# Results on one idle host

**What was measured.** Commit 12d327c, "Record what made the worker faster, when blocks move, and the placements
timed", with `bench/run.py`. Later commits align loops, drop huge pages and price split merges anew; they are not in
these figures unless a table says so. For separate machines, see [scale](scale.md).

**The machines.** Two virtual machines, A and B, that ran nothing else, though their hosts had other tenants: 32 cores of
AMD EPYC (family 25, model 1; no AVX-512). A had 125 GiB, GCC 12.2, Open MPI 4.1.4 and Dask 2022.12. Tables are from A
unless they say B.

Times are seconds from launch to exit, as the **median (worst) of three**, alternating with the peer, on 4 stand-in
machines of 4 workers unless said. Input is in the page cache. Every answer was checked against the references, except that
the long census's catalogs had only to equal the undisturbed one. One spare core made the reference's catalog during
the first minutes of those runs.

## Against the targets
| what | Blockwork | peer | result | target | |
| --- | --- | --- | --- | --- | --- |
| census of 537 MB, 2 machines of 1 worker | 0.49 (0.50) | reference 21.72 (22.75) | 44 times | 24 | met |
| census at desk size, 4.3 GB | 0.81 (0.81) | Dask 29.10 (29.34) | 36 times | 10 | met |
| long census, m5 stops at 40% | 18.79 (21.58) | undisturbed 16.08 (16.83) | adds 2.7 (5.5) | 6.22 | met |
| m0, the coordinator, stops at 60% | 19.84 (22.57) | the same | adds 3.8 (6.5) | 6.22 | **worst run missed** by 0.27 s |
| m3 stops at 80% | 19.08 (21.55) | the same | adds 3.0 (5.5) | 6.22 | met |
| drill HEAVY | 9.85 (10.37) | MPI 7.79 (7.86) | 1.27 | 1.05 | **missed** by 1.7 s |
| drill FINE | 7.29 (7.81) | MPI 3.34 (3.41) | 2.19 | 1.5 | **missed** by 2.3 s |
| drill, hot fixed | 5.12 (5.25) | MPI 8.76 (8.94) | 0.58 | 0.6 | met, narrowly |
| drill, hot moving | 4.49 (4.65) | MPI 7.63 (7.78) | 0.59 | 0.6 | met, narrowly |
| trivial job | 0.06 (0.06) | | | 0.3 | met |
| peak memory at desk size, 21 processes | 2.93 GB at worst | | | 7.07 GB | met |

The drills' options are in `bench/drill.py`. The long census is desk size with `--smooth 292`, on 8 machines of 1 worker;
a machine stops by `SIGSTOP`, so no connection closes. Memory is the sum of proportional set sizes.

- **A death** costs about 1.5 s to notice, and then the replay of 128 blocks on seven workers. In each of the three
  cases the worst run was 2.5 to 2.8 s over the median, probably because the host was slow for a minute: see [census-death](census-death.md).
- **HEAVY** is about 70% the drill's own sweep, which has a fast and a slow speed; we suspected its alignment.
  **FINE** has a flat profile, with 35% in the drill's own code. See [worker-speed](worker-speed.md).
- **The hot drills** are within the noise of their target: a series on another machine gave 0.61 and 0.62.
- The Dask version is our own, `bench/dask_census.py`, with 16 workers.

## Merges and Python (B)
Medians in ms on 16 stand-in machines, from three runs of 1,196, 476 and 44 merges for each way. They were taken later,
at c5b9c3f, on another idle host of 32 cores.

| value | `auto` | best fixed | ratio, median / worst | if none may split | pairwise | one receiver | target 1.1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64 B | 0.25 (4,4) | 0.25 (4,4) | 0.99 / 1.04 | 0.99 / 1.03 | 0.30 | 0.28 | met |
| 64 KiB | 0.50 (4,4) | 0.51 (4,4) | 0.98 / 1.03 | 0.99 / 0.99 | 0.60 | 0.55 | met |
| 2 MiB | 5.99 (4,4 split) | 5.79 (8,2 split) | 1.00 / 1.07 | 0.97 / 0.97 | 6.68 | 12.47 | met |

On 32 separate machines `auto` meets its target in eight cases of nine, and is 1.23 in the other: see [merge-cost-model](merge-cost-model.md).
[Radix-k](radix-k.md) gains 2.3 on the plain network (worst **1.8**), 2.4 with latency and **1.84** at 100 Mbit/s, where the target is 2.

A NumPy stencil on 1 MB blocks took 4.30 (4.90) as a job and 3.68 (4.91) as a bare loop: 17% more, where the aim is 10%.
**Missed**; see [python](python.md).

## The two paths of recovery
| long census, m3 stops at 80% | seconds | adds |
| --- | --- | --- |
| undisturbed | 16.08 (16.83) | |
| `--recovery replay` | 19.08 (21.55) | 3.0 (5.5) |
| `--recovery rollback` | 32.74 (34.89) | 16.7 (18.8) |

The drill PLAIN has 2,048 blocks of 32 KiB, and 100 rounds. These figures are from a **busy shared host** (load 16 to 26
on 32 cores), at 76c5264:

| PLAIN, one machine of 4 stops halfway | undisturbed | with the death | adds |
| --- | --- | --- | --- |
| `--recovery replay` | 2.87 (2.98) | 6.89 (7.01) | 4.0 |
| `--recovery rollback` | 2.81 (2.81) | 8.10 (8.25) | 5.3 |

## The cost of commits
| PLAIN | the busy host, 76c5264 | B, 12d327c |
| --- | --- | --- |
| `--commit auto` | 2.74 (4.36) | 6.02 (6.17), in a series of its own |
| `--commit 10` | 3.09 (3.79) | lost |
| `--commit every` | 11.01 (11.54) | 15.52 (16.20) |

Committing every round costs 0.08 to 0.1 s a round. In the runs that we looked at, `auto` made no commit in so short a job.
B's cores were waiting for its host during this series (65 s in all, over 129 s).

**The rest of B's series is lost.** The benchmark crashed when it came to stop a machine after 3.6 s and found too few
nodes, and its traceback displaced the earlier output. The job had probably finished: on the busy host
PLAIN took from 2.6 to 6.5 s, and once ended before its machine could be stopped. The benchmark now tells a job that
ended early from one that failed, and stops the machine at half of the undisturbed time rather than 60%.

## The baseline
Commit 153a436, "Test the census against its reference, through deaths and on bad input, and add the demo", is the first at
which the census and the drill were right through a death in each round. The two commits ran in turn.
`BENCH_BASELINE=its/blockwork bench/run.py baseline` repeats the first six rows.

| | 153a436 | 12d327c | times as fast |
| --- | --- | --- | --- |
| trivial job | 0.07 (0.07) | 0.07 (0.07) | 1.01 |
| census of 537 MB, 2 machines of 1 worker | 0.59 (0.60) | 0.54 (0.55) | 1.11 |
| census at desk size, from a file | 0.96 (0.96) | 0.81 (0.81) | 1.18 |
| the same, m2 stops halfway | 2.35 (2.39) | 2.16 (2.17) | 1.09 |
| census at desk size, synthetic | 0.83 (0.83) | 0.72 (0.73) | 1.15 |
| the same, m2 stops halfway | 2.30 (2.34) | 2.25 (2.25) | 1.02 |
| drill HEAVY (B) | 9.12 (9.32) | 9.60 (10.00) | **0.95** |
| drill FINE (B) | 14.05 (15.87) | 5.87 (10.09) | 2.39 |
| drill, hot fixed (B) | 6.60 (6.63) | 4.60 (4.62) | 1.44 |
| drill, hot moving (B) | 5.01 (5.14) | 4.85 (4.92) | 1.03 |

The census gained little, because the baseline already had the fused sweep and replay. With a death at this size, most of the
time is the wait to notice it. Each step's own gain is in [census-speed](census-speed.md) and [worker-speed](worker-speed.md).

## Not measured
Reading from a cold disk or a parallel file system; real ocean data; the long census at the baseline; and, on an idle
host, `--commit 10` and the two paths of recovery under the drill.

## Later, at 3b19ade
**HEAVY, with loops aligned to 32 bytes** in both programs, in turn with 12d327c on a third machine like A: 7.97 (8.91)
against 9.64 (9.88) before, and MPI's 7.35 (7.91). The ratio is now 1.08, which still **misses** 1.05. Huge pages went out
between these commits too, so the gain is not alignment's alone for certain.

**The NumPy stencil** again, on an idle host of 32 Intel cores: 5.90 (6.20) as a job and 5.59 (5.67) bare, or 5.6% more.
The job's time outside the stencil's calls was 7.1% of that inside. So the aim of 10% is met there and was missed on B,
where the bare loop itself varied by a third.

## Later, the drills at dbe8375
On a further machine like A, in turn with MPI, **all four are met**: FINE 5.92 (6.20) against 4.18, a ratio of 1.42; HEAVY 7.70
(7.93) against 8.30, 0.93; hot fixed 4.35 (4.63) against 10.22, 0.43; hot moving 3.68 (3.79) against 8.78, 0.42. MPI was slower
there than on A, and FINE has little margin. See [worker-speed](worker-speed.md).
