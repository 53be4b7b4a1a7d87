# Rechunking without a shuffle, and evaluating an expression once

2027-01-05. The figures are from a busy shared host, so peaks, counts and processor seconds mean more than times. The raw ones are in [`compute.txt`](../bench/figures/compute.txt).

## The problem
An oceanographer who tried the library had to write an expression through a `map_overlap` that did nothing, and could not choose the output's chunks. The hard case is
from maps to time series: every chunk of the output needs a part of every chunk of the input, and the input may be ten times the memory.

## The options
Only the last was built. The others were given up on paper.

| option | against it |
| --- | --- |
| Blocks read maps, and send their parts to the owners of the series | Messages cannot be spilled, so all of the input would be in memory. |
| The same in windows, with the series growing in the owners' states | Each window reads back and spills every state, which is about twenty times the input at a tenth of the memory. Checkpoints would copy it too. |
| A store of intermediate chunks, as the `rechunker` package writes | It needs two jobs and a folder that all machines share, and compresses everything twice. |
| **Blocks are whole chunks of the output, and read through [the chunk cache](chunk-cache.md)** | A narrow block reads whole rows of each spilled map. |

The cache already inflates each chunk once, on one machine, and spills it to the local disk. So rechunking needed no new step, and its blocks have no state for a death to lose.
The one change to the cache is that a narrow part of a deep chunk is read from the disk slice by slice, where it used to read from the first slice to the last.

## Sharing out the memory
The cost is in the blocks' width. With 2.3 GB of maps that are 1,080 cells wide, on four workers, blocks of 270, 90 and 30 cells took 10, 14 and 30 s of system time. So the call makes its blocks as
wide as it can. It evaluates them in slabs, hands their chunks to the writer a few at a time, and shrinks the cache, since the maps go to the disk anyway.

| memory | workers | peak | seconds | processor seconds |
| --- | --- | --- | --- | --- |
| no limit | 4 | 2,909 MB | 6.2 | 33 |
| 330M, a seventh of the input | 4 | 324 MB | 9.5 | 35 |
| 222M, a tenth | 1 | 213 MB | 18.8 | 27 |

**The limit is kept, but the target of twice the time is missed at a tenth of this input:** [`rechunk.py`](../bench/rechunk.py) gave 2.7 times, on four cores. Python with xarray, Dask and Zarr takes 150 MB,
and what is left has room for one worker. The work itself does not grow, so the ratio is about that of the workers, and will be worse on 16 cores until the input is over 10 GB.
We did not try spilling maps in tiles. That would let narrow blocks read only their own cells, but it would not make room for more workers.

Two guesses were wrong. We first allowed 1.25 times a block's cells, and the peaks were 341 MB of 340 and 254 of 233. We then started as many workers as had room for one chunk each (2f73f666).
Five such workers took 14.9 s, where four with blocks three times as wide take 9.5.

On three machines each map is still inflated once. In the one run with a death, they inflated three times the input. We did not find out whether the death or the busy host made them stop fetching from each other.

## Reading once
- The cache frees a chunk as soon as each of its cells has been read, so a second variable of a Dataset would inflate it again. A block now keeps the slabs that it has read until all variables have had them.
- `sst.groupby("time.month") - climatology` was left to Dask, for the sake of one layer that picks each day's month. That layer's tasks are now run on the positions, and the expression needs Dask no more.
- A result of at most a quarter of its input was computed by the script before the job, which is right for a mean that all blocks need, but had every machine coarsen all of a field. One that is not broadcast, and has
  32 chunks or more, is now left to the blocks.
- What Dask computes cannot be had in parts, so time series of a rolling mean would compute each chunk once for each block. Those go through a copy after all.

A reduction inside the expression is still one more reading, by the script. A rolling mean inflated 123 chunks of 120, since Dask had chunked it otherwise than its input.

## Against Dask
These are single runs of [`tasks.py`](../bench/tasks.py), on 0.7 GB for each variable and four cores.

| task | processor seconds | Dask's | our share of its wall time; 0.5 is wanted |
| --- | --- | --- | --- |
| anomalies | 9.7 | 26.3 | 0.48 |
| rechunking | 7.2 | 21.5 | 0.46 |
| eddy kinetic energy | 12.3 | 18.9 | **0.92** |
| coarsening | 5.8 | 5.4 | **1.49** |

In the last two, the workers' time goes to Zstandard and to NumPy's own loops, which are the same on both sides. To beat Dask at coarsening we would need a kernel of our own.
Each job also pays for OpenBLAS's threads, which spin in the script for a moment once [their limit is lifted](threads.md).

## The directory of a call
A short trial left 23 directories. A call needs one while it runs, for its spilled chunks and for a resume, so it still makes one. If it ends well, the logs move to `~/.cache/blockwork/last-call`, and the rest is removed.
This is done in Python, for the library's calls only: a program or a `Job` of one's own keeps its directory, as [the command line](../docs/spec/command-line.md) promises.
