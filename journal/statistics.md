# Statistics and stencils read their input in batches, and keep none of it

2027-01-05

> **Replaced in part.** In Python, `map_overlap` is now a form of [`apply`](apply.md), which chooses its blocks and its output's chunks itself.

## The problem
An oceanographer's time mean needed messages routed by hand, and a filter took 26 lines where Dask took 7. On compressed files Dask was often quicker too.
`bw.reduce`, `bw.quantile` and `bw.map_overlap` were to be twice as fast as xarray with Dask distributed and flox, whatever the chunks, in less memory.

## The options and the choices
These three were decided by argument.

| call | rejected | chosen |
| --- | --- | --- |
| `reduce` | Load each block and then reduce it, which holds the whole input | Each block reads batches of 262,144 cells into a partial result, and a merge along the reduced axes combines those |
| `quantile` | A sketch is not exact, and a distributed sort moves every value | Radix selection: count the values in bins, and read again only to count within the bins that hold a wanted rank. That is usually two passes |
| `map_overlap` | Swapping ghosts, which keeps every block's cells until its neighbors have theirs | Each block reads its own halo. The chunk cache inflates each chunk once, and windows bound the memory |

## The figures
`bench/run.py analyses` reads 4.2 GB of float32 as deflated NetCDF and as Zarr, on 16 cores. The chunks are whole maps (1 x 720 x 1440), tiles
(32 x 180 x 360) or time series (1024 x 36 x 36). `mean` is over time, `quantile` finds three, and `fronts` writes the size of a gradient to Zarr.
Every answer is compared with Dask's.

Dask gets its best case: a process for each core, chunks of 32 MiB, the library's compressor, and a cluster that is started before the clock is. The library
starts its workers within its time. Dask has no exact quantile of a large array, so it gets the same two passes, written by hand in 9 statements. The
library takes one statement for each analysis, and Dask one for `mean` and four for `fronts`.

These are medians of three alternating runs at 73e4611, with the worst in brackets. To save time, NetCDF ran on one half of an otherwise idle host of 32 cores
while Zarr ran on the other, so both systems shared the disk and the memory bus with another run. [The raw figures](../bench/figures/statistics.csv) are kept.

| analysis | input | seconds | Dask's | ratio | ratio with start-up | peak GB | Dask's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mean | maps.nc | 1.31 (1.36) | 2.90 (3.15) | 2.21 | 2.9 | 1.4 | 4.3 |
| mean | tiles.nc | 0.96 (0.97) | 2.59 (2.61) | 2.70 | 3.0 | 0.7 | 3.2 |
| mean | series.nc | 0.85 (0.94) | 2.24 (2.31) | 2.64 | 3.1 | 1.4 | 3.4 |
| mean | maps.zarr | 1.38 (1.42) | 2.71 (2.79) | 1.96 | 2.5 | 1.1 | 3.6 |
| mean | tiles.zarr | 0.76 (0.83) | 2.17 (2.22) | 2.86 | 3.2 | 0.7 | 2.1 |
| mean | series.zarr | 1.08 (1.12) | 1.75 (1.76) | 1.62 | 2.3 | 1.5 | 2.4 |
| quantile | maps.nc | 1.82 (1.85) | 5.47 (5.69) | 3.01 | 3.2 | 0.8 | 4.0 |
| quantile | tiles.nc | 1.96 (2.08) | 6.96 (7.45) | 3.55 | 3.4 | 1.9 | 3.4 |
| quantile | series.nc | 1.71 (1.86) | 5.43 (5.61) | 3.18 | 2.9 | 1.6 | 3.6 |
| quantile | maps.zarr | 1.69 (1.95) | 4.22 (4.34) | 2.50 | 2.6 | 0.8 | 3.2 |
| quantile | tiles.zarr | 1.56 (1.58) | 6.40 (6.54) | 4.10 | 3.9 | 2.1 | 2.3 |
| quantile | series.zarr | 1.70 (1.80) | 4.78 (4.92) | 2.81 | 3.1 | 1.8 | 2.8 |
| fronts | maps.nc | 3.33 (3.50) | 6.90 (7.36) | 2.07 | 2.3 | 0.8 | 5.3 |
| fronts | tiles.nc | 3.95 (3.99) | 10.43 (10.48) | 2.64 | 2.6 | 1.4 | 7.5 |
| fronts | series.nc | 4.00 (4.52) | 7.25 (7.44) | 1.81 | 1.6 | 2.0 | 6.7 |
| fronts | maps.zarr | 4.07 (4.35) | 6.03 (6.60) | 1.48 | 1.9 | 0.8 | 4.7 |
| fronts | tiles.zarr | 3.76 (3.83) | 10.24 (10.25) | 2.72 | 2.8 | 1.3 | 6.5 |
| fronts | series.zarr | 3.88 (3.97) | 7.37 (7.43) | 1.90 | 1.9 | 1.9 | 6.0 |

Thirteen of the eighteen met the target, and all took less memory. The five misses were on Zarr or wrote Zarr, where both systems spend most of their time in the same zstd.

## What was changed for the misses
**Blosc's blocks.** zstd took 58% of the processor time of `fronts`, most of it to compress. Blosc's own blocks are short, so each held the four planes of
shuffled bytes together. On one core, with the result of `fronts`:

| codec | MB/s | compressed size |
| --- | --- | --- |
| zstd, in Blosc's own blocks | 280 | 60.5% |
| **zstd, with 128 KB for each plane** (4f71d66) | 427 | 59.7% |
| LZ4 | 1,684 | 64.1% |

LZ4 was not taken, because it made rounded temperatures twice as large (38% against 19%) and integers 2.7 times. The benchmark gives Dask the new blocks too.

**The blocks of a reduction.** Two changes were tried together in c07a920, in five alternating runs on a busy host ([raw figures](../bench/figures/statistics-blocks.csv)).

| change | mean of | before, s | after, s | |
| --- | --- | --- | --- | --- |
| Four workers share each chunk, so that there are 4 partial maps of 17 MB to merge and not 16 | maps.zarr | 0.91 (0.77 to 1.49) | 0.88 (0.64 to 1.20) | kept |
| Blocks of about one chunk, so that a batch reads from one place | series.zarr | 0.85 (0.56 to 1.21) | 0.86 (0.74 to 1.42) | removed |

The first was quicker in all of the five pairs, but its gain is within that host's noise.

## What is left
- The table has not been measured again on an idle host since these changes, so the five misses stand. `climatology` and `spread`, which the benchmark also
  has, were not timed beside Dask at this size.
- `fronts` writes 2.5 GB, which the library syncs to the disk and Dask does not. It kept its 16 cores busy for less than half of its time in the table, judging
  by the processor time of a smaller run. The disk is the likely bound, but its own time was not measured beside it.

## Wrong guesses
- The benchmark first showed Dask in 0.2 GB. It followed only the children of a process's main thread, and Dask starts its workers from another.
- A test of `--memory` only asked that the job succeed. A job that passes its limit does succeed, so the test now measures the peak from outside.

## Later: lazy groups, lazy results and whole series
A reviewer found that a lazy `by` was loaded into the script, which took 7 GB for a field of 1 GB, and so was a result on which one did arithmetic.
`Groups` may now be a field, which each block reads with its cells. xarray still turns labels or bins into the groups' numbers, but lazily. If it is given no labels,
the script finds them first, a chunk at a time. Groups that lack one of the field's dimensions are still loaded, since every block along it would read them again.
A result with an `output` is now an array of Dask. Its chunks are Dask's usual size and not the file's, of which there may be 65,536.

The recipe for rechunking gave whole time series only on the sample data: a block of over half a million cells was cut into chunks along its first axis, which is time.
Cutting the divided axes first for every output would have changed the census's labels too, whose readers want maps. So it is asked for, by `FieldOutput::keep_axes_whole`,
and `map_overlap` asks when it is given `blocks`.
