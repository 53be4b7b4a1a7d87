# Results on one idle host

2027-01-04. These figures are from before the census went by [windows](windows.md) and before traffic was [encrypted](encryption.md).

This page lists each target that we set for speed and memory, and says whether it is met. It records measurements and not a
decision. For separate machines, see [scale](scale.md).

## How we measured
HEAVY, FINE and the hot loads are [drills](../bench/README.md#the-drills), which we compare with the same job on MPI over TCP. The
*reference* is the census in serial NumPy. The *standard input* of the census is 16 snapshots, or 4.3 GB.

Times are seconds from launch to exit, taken by `bench/run.py`. Each is the **median (and the worst) of three runs**, which
alternated with the runs of the program that we compare with. Jobs ran on 4 local machines of 4 workers unless we say otherwise,
with the input in the page cache. Every answer was checked against the references, except that the long census's catalogs only had
to equal that of its undisturbed run.

Each series had a fresh virtual machine of 32 AMD EPYC cores that ran nothing else, although its host had other tenants. On C and
D, one spare core made the reference's catalog during the first minutes. **Compare only within a row.** The same census took
1.75 s on C, 1.27 s on C a few minutes later, and 0.61 s on D.

| machine | commit | time that its cores waited for the host's (steal time), summed |
| --- | --- | --- |
| C | 3113178, "Time the benchmark's stops from all its undisturbed runs, and leave its length a margin" | 2.4 s in 481 s |
| D | 1d62e9b, "Put at most 64 workers in a group that auto chooses" | 0.3 s in the 420 s of the censuses; 0.4 s in 146 s of drills |
| E | 1d62e9b | 0.4 s in 125 s |

## Against the targets
| what | machine | Blockwork | compared with | result | target | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| long census, m5 hangs at 40% | D | 19.53 (20.71) | undisturbed 16.97 (18.06) | adds 2.6 (3.7) | 6.39 | met |
| m0, the coordinator, hangs at 60% | D | 19.32 (20.02) | the same | adds 2.4 (3.1) | 6.39 | met |
| m3 hangs at 80% | D | 19.79 (19.99) | the same | adds 2.8 (3.0) | 6.39 | met |
| census of 537 MB, 2 machines of 1 worker | C | 0.74 (0.76) | reference 39.85 (41.87) | 54 times | 24 | met |
| census of the standard input, 4.3 GB | C | 1.75 (2.49) | our Dask version 51.25 (57.55) | 29 times | 10 | met |
| drill HEAVY | E | 7.18 (7.28) | MPI 7.74 (7.91) | 0.93 | 1.05 | met |
| drill FINE | D | 5.58 (6.05) | MPI 3.22 (3.70) | 1.73 | 1.5 | **missed** by 0.75 s |
| drill, hot fixed | E | 3.86 (4.32) | MPI 9.31 (9.57) | 0.42 | 0.6 | met |
| drill, hot moving | E | 3.88 (4.16) | MPI 8.02 (8.26) | 0.48 | 0.6 | met |
| trivial job | C | 0.12 (0.12) | | | 0.3 | met |
| peak memory for the standard input, 21 processes | C | 2.80 GB at worst | | | 7.07 GB | met |

A drill's result is our time divided by MPI's, and its target is the most that this ratio may be. A death may add 3 s plus a fifth
of the undisturbed time. The *long census* is the standard input with `--smooth 488`, on 8 machines of 1 worker. A machine is made
to hang by `SIGSTOP`, so none of its connections closes. Memory is the sum of the processes' proportional set sizes.

- **A death** costs little more than its floor, which is a seventh of the undisturbed time, or 2.4 s. On a host whose speed
  drifted, two earlier series **missed** the target: see below, and [census-death](census-death.md).
- **FINE** met its target once, at 1.42 (dbe8375: 5.92 against 4.18), on a machine where MPI was slow. We count it as missed. Its
  three pairs of runs here gave 1.73, 1.52 and 1.64. [Worker-speed](worker-speed.md#what-is-left) says where the time goes.
- **Memory** was measured with the benchmark's decomposition. A decomposition that does not divide the time axis, with deep
  smoothing, [keeps far more](census-death.md) in its replay logs.

## Recovery and commits (D)
[Replay](replay.md) runs only the lost blocks again, and rollback runs all of them again. The drill PLAIN has 2,048 blocks of 32 KiB, and 100 rounds.

| | `--recovery` | undisturbed | with the death | adds |
| --- | --- | --- | --- | --- |
| long census, m3 hangs at 80% | `replay` | 16.97 (18.06) | 19.79 (19.99) | 2.8 (3.0) |
| | `rollback` | not run separately | 34.48 (36.91) | 17.5 (19.9) |
| PLAIN, m2 hangs halfway | `replay` | 2.69 (2.73) | 5.55 (6.26) | 2.9 (3.6) |
| | `rollback` | 2.66 (2.72) | 6.89 (7.74) | 4.2 (5.1) |

| PLAIN | `--commit auto` | `--commit 10` | `--commit every` |
| --- | --- | --- | --- |
| undisturbed | 2.85 (3.65) | 4.06 (4.60) | 11.64 (11.91) |

The replay log costs PLAIN nothing that we can measure. Committing after every round costs 0.09 s for each round.

## Against earlier commits
The baseline, 153a436, is the first commit at which the census and the drill gave the right answer whichever round a machine died
in. Commit b8d941b is from before the work described in [census-death](census-death.md).
`BENCH_BASELINE=its/blockwork bench/run.py baseline` repeats this comparison.

| | 153a436 | 1d62e9b (D) | times as fast | b8d941b | 3113178 (C) | times as fast |
| --- | --- | --- | --- | --- | --- | --- |
| the standard input, from a file | 0.72 (0.79) | 0.61 (0.62) | 1.18 | 1.34 (1.35) | 1.27 (1.29) | 1.05 |
| the same, m2 hangs halfway | 2.16 (2.18) | 2.14 (2.16) | 1.01 | 2.61 (2.62) | 2.48 (2.55) | 1.05 |
| the standard input, synthetic | 0.72 (0.82) | 0.66 (0.67) | 1.09 | 0.83 (0.85) | 0.77 (0.78) | 1.08 |
| the same, m2 hangs halfway | 2.11 (2.22) | 2.18 (2.20) | **0.97** | 2.31 (2.32) | 2.29 (2.33) | 1.01 |

On C, the census of 537 MB was 1.06 times as fast as at 153a436 and 0.98 times as fast as at b8d941b, and the trivial job was
unchanged. Every ratio below 1 is within the spread of its runs. So a census this short has gained little. The baseline already
had its single sweep and its replay, and with a death most of the time goes to noticing it. The gain of each single step is in
[census-speed](census-speed.md) and [worker-speed](worker-speed.md).

## Merges and Python, which were not measured again
These are medians in ms on 16 local machines of an idle host, at c5b9c3f. There were three runs, with 1,196, 476 and 44 merges for
each schedule at the three sizes. The schedule is in brackets, and the ratio is the time of `auto` divided by that of the best
fixed schedule.

| value | `auto` | best fixed | ratio, median / worst | if none may split | pairwise | one receiver | target 1.1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64 B | 0.25 (4,4) | 0.25 (4,4) | 0.99 / 1.04 | 0.99 / 1.03 | 0.30 | 0.28 | met |
| 64 KiB | 0.50 (4,4) | 0.51 (4,4) | 0.98 / 1.03 | 0.99 / 0.99 | 0.60 | 0.55 | met |
| 2 MiB | 5.99 (4,4 split) | 5.79 (8,2 split) | 1.00 / 1.07 | 0.97 / 0.97 | 6.68 | 12.47 | met |

On 32 separate machines, `auto` meets its target in eight cases of nine, and its ratio is 1.23 in the other: see
[merge-cost-model](merge-cost-model.md). [Radix-k](radix-k.md) gains a factor of 2.3 on the plain network (**1.8** at worst), 2.4
with added latency, and **1.84** at 100 Mbit/s, where the target is 2.

On machine B, a NumPy stencil on blocks of 1 MB took 17% longer as a job than as a bare loop, which **missed** the target of 10%.
On an idle Intel host (3b19ade) it took 5.6% longer, which met it. See [python](python.md).

## The first series
These figures were taken at 12d327c, on two machines of the same kind, A and B. The whole page as it was then is in commit 65b3b76.

| | 153a436 (B) | 12d327c (B) | 12d327c (A) | MPI (A) |
| --- | --- | --- | --- | --- |
| HEAVY | 9.12 (9.32) | 9.60 (10.00) | 9.85 (10.37) | 7.79 (7.86) |
| FINE | 14.05 (15.87) | 5.87 (10.09) | 7.29 (7.81) | 3.34 (3.41) |
| hot fixed | 6.60 (6.63) | 4.60 (4.62) | 5.12 (5.25) | 8.76 (8.94) |
| hot moving | 5.01 (5.14) | 4.85 (4.92) | 4.49 (4.65) | 7.63 (7.78) |

Aligning loops and dropping huge pages then took HEAVY from 9.64 (9.88) to 7.97 (8.91), at 3b19ade. On A, the long census needed
only `--smooth 292` to take 16.08 (16.83). A death added 2.7 to 3.8 s, but each worst run was 2.5 to 2.8 s over its median, and
one **missed** the target by 0.27 s.

## What was not measured
We did not measure reading from a cold disk or from a parallel file system, real ocean data, or the long census at the baseline.

## What the fixes cost
2027-01-07. [The fixes](bugs/README.md) up to d0a8dc6c, beside c3405da, on an idle virtual machine of 32 AMD EPYC cores. Each figure is the median (and the worst) of three
alternating runs, in seconds, on 4 local machines of 4 workers. The census read the ocean of `blockwork synth 8,16,1024,2048`, which xarray had written in chunks of 512 x 512 cells
with zlib at level 1, from the page cache. All its catalogs were equal, and so were the drill's answers.

| | c3405da | d0a8dc6c |
| --- | --- | --- |
| census of deflated NetCDF | 0.58 (0.61) | 0.89 (0.91) |
| the same, with `--kill m1@2` | 0.68 (0.69) | 0.95 (0.98) |
| census of a Zarr store | 0.58 (0.68) | 0.89 (0.89) |
| the same, with `--kill m1@2` | 0.69 (0.72) | 0.94 (0.99) |
| `drill --blocks 4,16,16 --state-bytes 1048576 --rounds 20 --commit 2` | 14.3 (14.5) | 17.8 (17.9) |

So these censuses take about 0.3 s longer, which is 36 to 54%, and the drill 24% longer. The five jobs together take 41% more processor time.
We did not find out where the census's time goes. Part of it grows with the input, since every cell is now looked at for lost land. Nothing was measured on separate machines, on object stores or in Python.

### Earlier measurements
With the fixes up to ce44c08b, in the same way and on an ocean of the same size:

| | c3405da | ce44c08b |
| --- | --- | --- |
| census of deflated NetCDF | 0.49 (0.51) | 0.53 (0.54) |
| the same, with `--kill m1@2` | 0.66 (0.70) | 0.67 (0.69) |
| census of a Zarr store | 0.49 (0.49) | 0.54 (0.54) |
| the same, with `--kill m1@2` | 0.72 (0.72) | 0.71 (0.76) |
| `drill --blocks 4,16,16 --state-bytes 1048576 --rounds 20 --commit 2` | 14.9 (15.5) | 17.5 (18.3) |

So a job that does little but commit takes 18% longer. We did not measure how much of that is SHA-256, and how much the reading back of replicas.
These censuses are too short to commit, and show only a fixed cost. Nothing was measured on separate machines, on object stores or in Python.

We measured again at 1132247b, with about a hundred more fixes, in the same way. The file was that of `blockwork synth 8,16,1024,2048`, and the catalogs were equal.

| | c3405da | 1132247b |
| --- | --- | --- |
| census of NetCDF | 0.32 (0.32) | 0.38 (0.43) |
| the same, with `--kill m1@2` | 0.54 (0.55) | 0.56 (0.60) |
| the same drill | 15.0 (15.6) | 17.9 (19.8) |

The drill takes 19% longer, and the three jobs together 38% more processor time. The costs of the later fixes of Python scripts, such as hashing an output that another job reads, are on their pages, and most were not measured.

A census of a small Zarr store in a bucket makes 112 requests where it made 107, and 128 for 120 without consolidated metadata. The budgets of
`test_each_byte_is_fetched_about_once_and_in_few_requests` have risen by those 5 and 8, which a second reader confirmed from the code. The cost is one request for each chunk of a coordinate, and none for those of a field. On a starved host both builds now and then fetch four chunks again, for a reason that we have not found.
