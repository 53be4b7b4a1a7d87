# The engine against MPI

2027-01-05

This page records measurements. The decisions are on the pages about [short rounds](all-reduce.md), [hot blocks](placement-any-shape.md) and [commits](commit-cost.md).

The code was that of f14f969, with commits, replay logs and encryption as users get them, on an idle host of 32 AMD EPYC cores. Jobs ran on 4 machines of 4 workers, and MPI over TCP,
unless we say otherwise. Times are seconds from launch to exit, of which about 0.5 s is MPI's start. They are the median (and the worst) of three alternating runs, and both programs
gave the same answers. `make bench` has each row, and [`against-mpi.csv`](../bench/figures/against-mpi.csv) has the runs.

| drill | Blockwork | MPI | ratio | before | target | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| MERGE | 2.05 (2.22) | 1.94 (1.95) | 1.06 | 2.3 | 1.2 | met |
| MERGE on one machine of 16, and MPI in shared memory | 0.56 (0.58) | 0.64 (0.66) | 0.88 | 3.2 | 1.5 | met |
| 40 merges of 4 MiB | 1.34 (1.34) | 2.16 (2.22) | 0.62 | 1.1 | 0.8 | met |
| HEAVY | 7.20 (7.54) | 7.89 (7.92) | 0.91 | 0.94 | 1.0 | met |
| FINE | 6.17 (6.30) | 3.97 (4.07) | 1.55 | 1.7 | 1.2 | **missed** |
| processor seconds of a commit, for each GiB | 4.00 (4.06) | | | 5.03 at 19c4ca3, in one run | 1.5 | **missed** |

- **MERGE** owes part of its ratio to MPI's slow start. Without that, MPI takes 1.45 s, and 0.15 s in shared memory, so it is still quicker for each round.
- **FINE** is also 7% slower than at 19c4ca3, which took 5.78 s (5.84) in the same series. That commit had no encryption, which [cost FINE 5%](encryption.md). The drill's own code has a third of the profile, and the rest is spread
  over moving envelopes, in functions of at most 6% each. Other slices, depths and placements [gained nothing](../bench/figures/drill-trials.csv), and nor did optimizing at link time, on a busy host.
  Buffers that stay with their link [had lost before](worker-speed.md#the-trials). One run without encryption was 13% quicker, which is about the noise of single runs and would still miss.
- **A commit's** floor is 1.31 s (1.78), for writing two files and sending through a bare socket, with no hash and no cipher. Encryption is a fifth of our time, so the target is missed without it too.

## Hot blocks on ten random shapes
The target is 0.45. There was time for only one run of MPI in each row, and one or two of ours.

| shape | hot fixed | MPI | ratio | hot moving | MPI | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 31,20,7 | 5.62, 6.10 | 9.25 | **0.61**, **0.66** | 4.69 | 13.31 | 0.35 |
| 5,15,52 | 3.26, 3.00 | 11.17 | 0.29, 0.27 | 3.10 | 14.46 | 0.21 |
| 13,17,19 | 4.48, 5.40 | 11.84 | 0.38, **0.456** | 4.07 | 10.19 | 0.40 |
| 22,15,13 | 5.69, 5.20 | 8.82 | **0.65**, **0.59** | 3.83 | 8.62 | 0.44 |
| 5,26,30 | 4.85, 5.12 | 11.28 | 0.43, **0.454** | 3.53 | 10.50 | 0.34 |
| 17,7,32 | 2.92 | 9.87 | 0.30 | 3.31 | 8.11 | 0.41 |
| 21,51,4 | 3.84 | 8.71 | 0.44 | 3.21 | 9.67 | 0.33 |
| 45,12,8 | 4.75 | 9.39 | **0.51** | 4.43 | 8.72 | **0.51** |
| 33,9,13 | 5.36 | 8.51 | **0.63** | 3.60 | 8.38 | 0.43 |
| 27,13,11 | 4.70 | 8.17 | **0.58** | 3.59 | 8.12 | 0.44 |

Hot moving meets the target on nine shapes. Hot fixed meets it on three, lies on it on two, and **misses it on five**. Those five are long along the slowest axis, so each machine keeps one
stretch of ids. The hot blocks then lie on one machine's four workers, at its edge, and a sixth of their messages are logged, encrypted and sent over TCP. Without encryption the first
shape took 5.13 s in another series, against 5.73 s with it, which would still miss.

## What it cost elsewhere
The synthetic census of the standard input, in blocks of 16,1,8,8, took 0.68 s (0.69) at 1120d55 and 0.69 s (0.69) with these changes. On one machine of 16 workers it took 0.60 s (0.61) and 0.58 s (0.59).
All catalogs had the same bytes.

For 64 bytes on 8 local machines of one worker, `auto` chooses two swap rounds, and is 11 to 14% behind the best tree, which misses its own target of 10%. On 16 it is from 11% ahead to 2% behind.
