# Getting block costs and round times out of the workers

**Problem.** Workers already time every step, to balance the load. [The report](../docs/report.md) needs those totals, but a
launcher kills its workers the moment the ledger says that the job has ended, and a trivial job lasts about 25 ms.

| option | for and against |
| --- | --- |
| in reports to the coordinator | the only way to one whole page without shared logs, but every block would pass through one process, on the way to the result. Not built |
| each worker writes a log | a file opened and written by every worker before it may say that it has finished. Not built |
| a mapped file | survives even the launcher, but a full or stalled disk would become a signal or a stall inside a worker. Not built |
| **memory shared with the launcher** | no message and no system call in a worker, and a killed worker's figures survive. The launcher writes one file, every 5 s and at its end |

A worker adds to a total beside the block, and moves the totals to shared memory four times a second and when it stops, so that
workers with interleaved blocks do not share cache lines at every step. It marks its slowest round at most once in a 200th of
the time so far, which is about what a chart can show.

## Measured, on a busy shared host (32 cores, load average 36 to 55)
Launch to exit in ms, least and median, alternating 24b801f (before) with f64bf82 (after).

| job | runs | before | after |
| --- | --- | --- | --- |
| `drill --rounds 1`, 4 workers | 301 | 21.9, 38.8 | 22.4, 39.1 |
| one round of 65,536 empty blocks, 4 workers | 15 | 58.2, 86.9 | 59.3, 90.8 |
| 5,000 rounds of 64 tiny blocks, 1 worker | 15 | 168, 204 | 162, 194 |
| census of 8 × 8 × 420 × 1080, 4 workers | 15 | 105, 160 | 99, 161 |

A first try of the top row, with 41 runs, gave medians of 45.8 and 54.1, so it was run again at length. The page of 65,536 blocks
is 0.5 MB and is written in 44 ms. Chromium starts, draws it and exits in 2.3 s.

## What failed
- Costs are times on the clock, so on a crowded host a block that lost its core looks slow: in a drill of equal small blocks the
  slowest showed 1,340 times the median. A thread's processor time would cost a system call for each step, and miss waits for input. The
  map has a log scale between two quantiles instead, on which a hot region stands out from such specks.
- A machine with no profile (the file of these figures) was first reported as having its logs elsewhere. The Slurm test killed
  one 0.3 s after it had started, before its first profile, and showed that to be false.
