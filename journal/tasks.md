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
