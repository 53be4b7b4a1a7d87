# What every call pays

2027-01-08

## The problem
On an idle host, [the fifteen tasks](tasks.md#on-an-idle-host) were only 1.25 times as fast as Dask, and [`apply` on 6 MB](small-calls.md#on-an-idle-host) took 0.5 to 1.1 s.
**The targets are still missed.** The mean is now 1.48 where 3 is wanted, and 26 of 27 small calls take over 50 ms more than their peers.

We sampled all of a call's processes with `perf`, and laid the samples out along time. But for the last section, the figures are from four cores of a host whose load was 30 to 450,
so we trust the processor times more than the others. They are for 16 workers and 730 maps of 200 rows.

## What changed
| change | measure | before | with that change alone |
| --- | --- | --- | --- |
| Workers are forked side by side | the job of the weighted means, in ms | 689, 845, 950, 999 | 621, 625, 684, 706 |
| | a mean of 6 MB on 16 workers, in ms | 366, 426, 431 | 302, 303, 395 |
| A store's small folders are listed in batches | one listing, in ms; and its processor time | 67, 69; 80, 93 | 34, 35; 29, 33 |
| A block's own chunks are decoded on demand | the workers' ms in `madvise`, in the weighted means | 222, 252 | under 15 |
| | the same, in the means inside eddies | 207, 216 | under 15 |
| A lazy array is translated twice, and not four times | ms before the job of xgcm's operators | 253, 275, 279 | 221, 242, 274 |
| The script's chunk cache is freed before a job | MB by which six means of NetCDF grow the script | 34 | 1 |
| A call drops its plan when it ends | of six kinds of call, those that kept their input for ever | 5 | 0 |

**Forks.** One fork of an interpreter with 190 MB and 1,800 mappings took 8 to 17 ms, and a job began after the node had made all of them in turn.
Now the node first forks a few *forkers*. Each forks its share of the workers and exits, and the node adopts them as a subreaper. In theory 16 workers then take the time of 7 forks, and 32 that of 10.
A worker waits until it is adopted, so it still dies with its node, and nothing else can tell how it began. The node itself starts the workers of a forker that dies or is stopped.
In 24 trials we killed or stopped a forker, or killed its child or the node. The 18 that left the node alive gave the right answer, the rest failed, and none left a process.
Only a node's first workers start so, since later it would also adopt what the callbacks of dead workers had started. Fewer than six workers need no forker.

**Listings.** Zarr 3 has two folders for each map, and a job lists its input at least twice. Each folder was handed to another thread for its deadline, and each level started 64 threads, twice.
Now one deadline covers up to 16 paths with their few entries, and threads are added only while the work lasts. It asks the file system the same questions as before.

**Decoding on demand.** A job that slides [did so already](stored-bytes-to-rows.md). In any other, each worker decoded 16 batches ahead, into huge pages that had to be made first.
On the transport in density classes we could show no gain: that cost varied from 32 to 1,070 ms either way.

**Two leaks.** `small_calls.py` grew to 800 MB as it ran, and each fork slowed with it. Chunks that the script had read for a sample or a comparison stayed in its cache, up to 512 MB.
Apart from that, a plan's callbacks referred to their job, and Python collects no cycle that passes through the engine. That kept each call's input, and a descriptor for each output.

## Options that were not taken
| option | figures | why not |
| --- | --- | --- |
| Workers fork each other with `CLONE_PARENT` | 16 bare forks took 139 to 281 ms in turn, and 60 to 94 as a full tree | That flag bypasses the C library's `fork`, and so the handlers by which libraries renew their locks and seeds. |
| Only one worker tries a long line of made-up values for the check of the depth | Trends took 1.67, 1.96 and 2.04 s, against 2.12, 2.46 and 2.50 | Each worker tries it with its own coordinates and masks, so the guard would be weaker. That line is 3.5 times a block there, so it probably also sets the peak of memory. |
| Drop Zarr's codecs from the coordinates that each block copies | The workers' processor time in the spectra was 2.01, 2.21 and 2.42 s, against 2.14, 2.27 and 2.34 | The gain is within the noise. |
| Quicker settings of Zstandard for outputs | From 7% slower to 43% faster on eight kinds of field, and up to 7% larger | We would have to write Blosc's frames ourselves. |
| Fewer workers for a function on a small input | not built | A dear function would lose more than a cheap one gains. |

## Wrong guesses
- We blamed only the forks for `apply` taking twice as long on NetCDF as in memory. The benchmark ran NetCDF later, when the script had grown three times as large, partly by those leaks.
- cProfile gave the copying of codecs 14% of the workers' time. It inflates code that makes many small calls.
- Decoding on demand first changed nothing. It is for local disks, and a worker had opened no file yet when it asked for all of its chunks.

## On an idle host
`bench/tasks.py --rows 200 --days 730` and `bench/small_calls.py --repeats 3` ran three times at dc1f6251, on a fresh virtual machine of 32 AMD EPYC cores, of which the tasks use 16.
Dask distributed ran only in the first run, in which every task's answer agreed with it.

**The old version was not timed in turn with the new.** Its runs ended at once with no output, and we did not keep their errors. So "before" is from 62d58c67, on another host of the same kind, as the median and the worst run.

| seconds | before | now | Dask distributed then | and now |
| --- | --- | --- | --- | --- |
| Weighted means | 0.41 (0.42) | 0.32, 0.34, 0.38 | 0.40 | 0.45 |
| Several statistics in one pass | 0.44 (0.51) | 0.35, 0.37, 0.43 | 0.69 | 0.65 |
| A climatology and its anomalies | 1.19 (1.28) | 1.00, 1.05, 1.12 | 2.28 | 2.19 |
| Percentiles by day of the year | 0.68 (0.74) | 0.57, 0.56, 0.55 | 4.68 | 5.01 |
| Eddy kinetic energy | 1.76 (1.78) | 1.57, 1.50, 1.51 | 1.06 | 1.15 |
| Rechunking | 0.85 (0.86) | 0.70, 0.74, 0.83 | 1.17 | 1.26 |
| Coarsening | 0.49 (0.55) | 0.45, 0.43, 0.42 | 0.43 | 0.43 |
| A filter in time | 1.28 (1.35) | 1.18, 1.15, 1.11 | 1.39 | 1.32 |
| Trends | 0.98 (1.03) | 0.78, 0.90, 0.88 | 1.61 | 1.61 |
| Spectra | 0.74 (0.78) | 0.53, 0.65, 0.56 | 0.39 | 0.41 |
| Transport in density classes | 0.60 (0.66) | 0.43, 0.47, 0.47 | 0.65 | 0.70 |
| gcm-filters | 1.51 (1.62) | 1.74, 1.57, 1.62 | 1.30 | 1.44 |
| xgcm's operators | 0.88 (1.00) | 0.71, 0.94, 0.82 | 0.80 | 0.91 |
| Heatwave tracks | 1.22 (1.33) | 1.19, 1.65, 1.23 | 0.78 | 0.87 |
| Means inside eddies | 0.54 (0.62) | 0.48, 0.58, 0.47 | 2.21 | 2.15 |

gcm-filters took 7% longer, but Dask took 11% longer there too. Heatwave tracks gained nothing.

`apply` on 6 MB went from 547 to 360 ms in memory, and from 1,101 to 513 on NetCDF. `map_overlap` went from 659 to 431, and from 1,367 to 630. Calls in memory that have one worker did not change.
[Performance](../docs/performance.md#calls-on-a-small-input) has the rest.

## What is left
A mean of 6 MB on one worker takes about 90 ms, so `apply` still pays most of its 360 for 30 workers: their forks, the pages that they copy, and their exits.
A file adds one or two forks for its inspection. Dask's cluster pays such costs before its clock starts, and does five of these tasks in 0.7 s or less.
At this size only workers that outlive a call could reach the target. Larger inputs have still not been measured.
