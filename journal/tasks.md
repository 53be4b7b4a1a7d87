# Fifteen common tasks beside Dask

2027-01-08

## The targets
No task should take more lines, time or memory than with xarray, Dask and flox, and their geometric mean should be 3 times as fast. [The guide](../docs/tasks.md) is the only copy of their code:
the tests and [the benchmark](../bench/tasks.py) both read it. The raw figures are in [tasks_runs.txt](../bench/tasks_runs.txt).

**The target for lines is met. Those for speed and memory are missed.** All runs were on four cores of a busy host, where a time varies by half from run to run.

| geometric mean | beside the better Dask | beside threads | beside distributed |
| --- | --- | --- | --- |
| at first, on 730 maps of 240 rows | 1.55 | 1.86 | 1.74 |
| with [smaller blocks](apply.md) and [our own coarsening](compute.md), on 1,096 maps of 200 rows | 1.74 | 2.17 | 1.86 |

Eddy kinetic energy was slower than Dask distributed in every run. Coarsening and the filter in time were in one of the last two. Trends, spectra and gcm-filters take 8 to 14% more memory than Dask with threads.

## Where the time goes
- **A job's fixed cost.** With the benchmark's libraries imported, launching a job on two maps took 0.4 s, and listing a store's 1,460 folders took 0.06 to 0.1 s. A weighted mean of all the maps takes 0.7 to 1.1 s.
  Eddy kinetic energy is three jobs, while Dask's cluster is up before its clock starts.
- **The end of an output.** In one job of 1.65 s, the blocks computed for 0.9 s. The checkpoint then took 0.2 s and publishing 0.4 s. On a local disk the chunks go to the job's log and then to the store, and both are synced. Dask writes once, and syncs nothing.
- **The analyst's function.** In the filters, spectra and xgcm's operators, both sides inflate the same chunks and run the same NumPy. Their processor times are about equal, so no scheduling could make those 3 times as fast on four cores.
- **Fresh pages.** Clearing them was 29% of the samples in rechunking and 31% in the filter in time, since the cache holds all of the inflated input for time series.

The first two matter less as the input grows. Larger inputs and more cores have not been measured.

## What went wrong in the benchmark
- Its watcher of memory shared the four cores and listed all the host's processes 40 times a second. It now follows only its own children, from other cores if there are any.
- Dask's cluster was told to fork its workers, so that they would share their libraries as ours do. It hung in one start of about 35. The benchmark now forks them itself, before any thread exists.

## A second look at the tasks that write
An independent check timed these alternately, on 730 maps of 200 rows and four cores. The host's load was over 100 on 32 cores, so a difference of a tenth may be noise. **The target is still missed.**
Each cell has the median and the worst of five runs, in seconds.

| | as it was | blocks whose lengths have no prime factor above 5 | those, and sliding |
| --- | --- | --- | --- |
| eddy kinetic energy | 3.76 (4.20) | 3.67 (4.14) | 3.52 (3.82) |
| coarsening | 0.97 (1.11) | 0.96 (1.17) | 0.94 (0.98) |
| the filter in time | 3.07 (3.31) | 3.14 (3.51) | 3.16 (4.06) |
| xgcm's operators | 2.46 (2.95) | 2.42 (2.52) | 2.53 (2.78) |

- **Lengths that divide were taken out again** (fd086df2 has them). An output's chunks divide a block, so blocks of 23 maps make a file of each map. Finding inodes for those was an eighth of one profile.
  But that profile misled us: fewer files gained nothing that could be measured, and the blocks grew.
- **Sliding stays**, for a row of 16 blocks or more that only write. No worker waits at the end of a window, as in `map_overlap`. In an earlier series of four runs, it took eddy kinetic energy from 3.68 to 3.29 s,
  and xgcm's operators from 2.54 to 2.16 s. So it gains about 5%, which is near the noise.
- Blocks of a quarter of the size changed nothing in that series: 3.59 and 2.63 s.

We had blamed the second writing of the output. So the last job of eddy kinetic energy, which writes 163 MB, was run six times in each of these ways:

| | seconds: median (worst) | processor seconds |
| --- | --- | --- |
| in windows | 2.12 (2.67) | 3.28 |
| sliding | 2.02 (2.34) | 3.35 |
| in windows, with the job's log in memory, where a sync is free | 2.04 (2.18) | 3.30 |
| with the output there too | 1.61 (2.29) | 3.19 |
| on only two maps | 0.95 (1.03) | 1.00 |

Syncing the log costs about 4%, and hashing it 3% of the samples, so staging pieces on a local disk was not built. The output's own disk costs a fifth, and its sync is a promise.
Nearly half is the fixed cost of a job, which this task pays three times and which is nearly all of the coarsening. In the filter, SciPy and NumPy alone are over a third of the samples, and both sides run them.
