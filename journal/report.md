# Getting blocks' costs and rounds' times out of the workers

2027-01-04

## The problem
Workers already time every step, in order to balance the load. [The report](../docs/report.md) needs those totals. But the
launcher kills its workers as soon as the ledger says that the job has ended, and a trivial job lasts only about 25 ms, so
collecting the totals must cost almost nothing.

## The options
Only the last was built.

| option | for and against |
| --- | --- |
| Send them to the coordinator with the heartbeats. | This is the only way to get one complete report without a shared directory for logs. But every block's figures would pass through one process, and delay the result. |
| Each worker writes a log file. | Every worker would have to open and write a file before it could say that it had finished. |
| Workers write to a mapped file. | The figures would survive even the launcher's death. But a full or stalled disk would become a signal or a stall inside a worker. |
| **Workers write to memory that they share with the launcher.** | A worker sends no message and makes no system call, and a killed worker's figures survive. The launcher writes one file, the *profile*, every 5 s and when it ends. |

## The choice
A worker adds each step's time to a total that it keeps beside the block. It copies the totals to shared memory four times a
second and when it stops, so that workers with interleaved blocks do not write to the same cache lines at every step. It records
the round of its slowest block at most once in each 200th of the time so far, which is about as much as a chart can show.

We measured the cost on a busy shared host (32 cores, load average 36 to 55), alternating 24b801f (before) with f64bf82 (after).
The figures are the least and the median time from launch to exit, in ms.

| job | runs | before | after |
| --- | --- | --- | --- |
| `drill --rounds 1`, 4 workers | 301 | 21.9, 38.8 | 22.4, 39.1 |
| one round of 65,536 empty blocks, 4 workers | 15 | 58.2, 86.9 | 59.3, 90.8 |
| 5,000 rounds of 64 tiny blocks, 1 worker | 15 | 168, 204 | 162, 194 |
| census of 8 × 8 × 420 × 1080, 4 workers | 15 | 105, 160 | 99, 161 |

A first try of the top row, with 41 runs, gave medians of 45.8 and 54.1, so we ran it again with more. The report of 65,536 blocks
is 0.5 MB, and is written in 44 ms. Chromium starts, draws it and exits in 2.3 s.

## Wrong guesses
- Costs are wall-clock times, so on a busy host a block that lost its core looks slow. In a drill of equal small blocks, the
  slowest showed 1,340 times the median. Using the thread's processor time would cost a system call for each step, and would miss
  waits for input. Instead the report's map uses a log scale between two quantiles, on which a hot region stands out from such
  isolated blocks.
- The report at first said that a machine with no profile must have its logs elsewhere. The Slurm test showed that to be false,
  when it killed a machine 0.3 s after it had started, before its first profile was written.

## Which machine did the others wait for?
On separate machines each log is on its own disk. To learn that [the full size waits for its writer](full-size-on-256.md), we had to gather 256 logs and measure every machine's processor from outside.
The writer has no blocks, so even the whole report would have shown it as the idlest machine of all.

| option | for and against |
| --- | --- |
| Name the machine with the lowest round. | It needs nothing new. But a machine that waits for an envelope is in the same round as the one that owes it. |
| Send every profile to one machine at the end. | It gives the whole page, but a thousand profiles would delay the end, and a dead machine sends none. |
| **The coordinator samples who works while the others are idle.** | A heartbeat gains the step that its workers are in, and the status gains eight short entries, which the outcome and a new coordinator take over. |

Only the last was built. It sees no finer than the heartbeats, which come every 0.2 s, or every 0.7 s among 1,000 machines.
