# Fifteen common tasks beside Dask

2027-01-08

## The targets
No task should take more lines, time or memory than with xarray, Dask and flox, and their geometric mean should be 3 times as fast. [The guide](../docs/tasks.md) is the only copy of their code:
the tests and [the benchmark](../bench/tasks.py) both read it. The first raw figures are in [tasks_runs.txt](../bench/tasks_runs.txt).

**The target for lines is met. Those for speed and memory are missed.** [On an idle host](#on-an-idle-host) the mean was 1.25, before [the work on fixed costs](fixed-costs.md). All other runs were on four cores of a busy host, where a time varies by half from run to run.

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

The first two matter less as the input grows. Larger inputs have not been measured.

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

## On an idle host
`bench/tasks.py --rows 200 --days 730` ran three times at 62d58c67, on 16 cores of a fresh virtual machine with 32 AMD EPYC cores that ran nothing else. The sides took turns in each task, and every answer of ours agreed with that of Dask with threads.
Each variable had 222 MB. We chose so little to fit a time limit, and it is only 14 MB for each core.

| geometric mean of each run | |
| --- | --- |
| beside the better Dask, where the target is 3 | **1.30, 1.23, 1.25: missed** |
| beside threads | 3.27, 3.19, 3.20 |
| beside distributed | 1.30, 1.23, 1.26 |

| seconds | Blockwork | threads | distributed | times as fast as the better, by the medians |
| --- | --- | --- | --- | --- |
| Weighted means | 0.41, 0.42, 0.40 | 1.05, 1.03, 0.98 | 0.53, 0.40, 0.40 | 0.98 |
| Several statistics in one pass | 0.51, 0.44, 0.44 | 1.53, 1.45, 1.44 | 0.71, 0.60, 0.69 | 1.57 |
| A climatology and its anomalies | 1.28, 1.18, 1.19 | 3.91, 3.88, 3.73 | 2.36, 2.28, 2.23 | 1.92 |
| Percentiles by day of the year | 0.74, 0.68, 0.63 | 4.44, 4.63, 4.19 | 4.77, 4.68, 4.47 | 6.53 |
| Eddy kinetic energy | 1.76, 1.65, 1.78 | 4.03, 3.72, 3.82 | 1.06, 1.06, 1.07 | 0.60 |
| Rechunking | 0.86, 0.75, 0.85 | 1.85, 1.75, 1.63 | 1.17, 1.18, 1.15 | 1.38 |
| Coarsening | 0.55, 0.49, 0.49 | 1.43, 1.34, 1.27 | 0.43, 0.50, 0.43 | 0.88 |
| A filter in time | 1.28, 1.35, 1.18 | 1.87, 1.82, 1.87 | 1.39, 1.39, 1.29 | 1.09 |
| Trends | 0.98, 1.03, 0.93 | 27.61, 28.89, 25.87 | 1.57, 1.62, 1.61 | 1.64 |
| Spectra | 0.62, 0.74, 0.78 | 1.20, 1.21, 1.21 | 0.39, 0.39, 0.40 | 0.53 |
| Transport in density classes | 0.54, 0.66, 0.60 | 1.62, 1.63, 1.80 | 0.68, 0.65, 0.61 | 1.08 |
| gcm-filters | 1.51, 1.50, 1.62 | 2.86, 2.80, 3.33 | 1.45, 1.17, 1.30 | 0.86 |
| xgcm's operators | 0.79, 0.88, 1.00 | 2.44, 2.34, 2.46 | 0.80, 0.77, 0.87 | 0.91 |
| Heatwave tracks | 1.15, 1.22, 1.33 | 2.49, 2.56, 2.63 | 0.78, 0.77, 0.95 | 0.64 |
| Means inside eddies | 0.54, 0.62, 0.54 | 5.05, 5.52, 5.76 | 2.27, 2.12, 2.21 | 4.09 |

| MB | Blockwork | threads | distributed | medians of the processor seconds, in the same order |
| --- | --- | --- | --- | --- |
| Weighted means | 279, 282, 274 | 660, 665, 633 | 1028, 1047, 1038 | 1.6 / 1.6 / 3.2 |
| Several statistics in one pass | 274, 274, 274 | 888, 824, 802 | 1268, 1312, 1292 | 2.0 / 2.8 / 5.5 |
| A climatology and its anomalies | 384, 629, 384 | 958, 945, 916 | 1903, 1910, 2001 | 5.1 / 6.6 / 15.9 |
| Percentiles by day of the year | 295, 623, 813 | 2989, 2756, 2731 | 3186, 3015, 3473 | 3.7 / 37.0 / 44.2 |
| Eddy kinetic energy | 326, 577, 556 | 930, 906, 940 | 1334, 1388, 1344 | 8.6 / 7.0 / 9.8 |
| Rechunking | 684, 781, 385 | 782, 786, 778 | 1518, 1591, 1505 | 4.2 / 3.3 / 8.8 |
| Coarsening | 277, 276, 280 | 685, 691, 668 | 1085, 1034, 680 | 2.1 / 2.4 / 3.4 |
| A filter in time | 1925, 1909, 2034 | 1526, 1504, 1513 | 1643, 1840, 1846 | 11.5 / 4.6 / 9.5 |
| Trends | 1680, 1298, 1682 | 1094, 1064, 1049 | 1556, 1534, 1516 | 7.7 / 39.2 / 13.3 |
| Spectra | 687, 519, 281 | 611, 716, 689 | 1038, 926, 1030 | 3.4 / 2.1 / 3.3 |
| Transport in density classes | 278, 294, 275 | 1421, 1614, 1692 | 1948, 1805, 1930 | 2.8 / 5.1 / 7.2 |
| gcm-filters | 2098, 2031, 2097 | 1533, 1565, 1544 | 1893, 1821, 1762 | 17.2 / 10.1 / 13.8 |
| xgcm's operators | 980, 1119, 282 | 839, 899, 855 | 1662, 1683, 1648 | 5.0 / 4.1 / 7.8 |
| Heatwave tracks | 305, 381, 297 | 947, 952, 989 | 1427, 2076, 1746 | 5.3 / 4.9 / 7.0 |
| Means inside eddies | 279, 277, 276 | 1965, 1960, 1973 | 3124, 3121, 3079 | 2.6 / 18.1 / 25.9 |

- **This is worse than the 1.74 of the busy host.** The input is smaller and the cores are four times as many, so we take the cause to be a job's fixed cost, which Dask's cluster pays before its clock starts. Nothing was profiled here.
- **Seven tasks are slower than Dask distributed,** by the medians. Eddy kinetic energy, spectra, gcm-filters and heatwave tracks were so in every run. Coarsening, xgcm's operators and the weighted means were so in some. None was ever slower than threads.
- **Four take more memory than threads,** by the medians: xgcm's operators by 15%, the filter in time by 27%, gcm-filters by 36% and trends by 58%. The last three also take more than distributed. Spectra took more than threads in one run.
- **Our low figures for memory cannot be trusted.** The watcher pauses 0.1 s between samples, and drops one during which a process began or ended. That can miss the whole of a short job: xgcm's operators read 282 MB once and 1,119 another time.
  Figures near 275 MB are probably the script without its workers. Dask's processes last, so this error favours us.
