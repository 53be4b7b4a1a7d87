# A trial shows what a function returns, and blocks of one shape write whole chunks of it

2027-01-05

## The problem
Of fifteen common tasks, four needed a hand-written job, because `map_overlap` took only NumPy arrays and had to return their shape. An operator of xgcm cost 1.7 times
as much as with Dask. `bw.apply` was to take any function of DataArrays or Datasets, refuse one whose answer depends on the blocks, and replace `map_overlap`'s own job.

## The options and the choices
These were decided by argument.

| question | rejected | chosen |
| --- | --- | --- |
| What does the result look like? | A template from the analyst, as in `xr.map_blocks`, which is the most awkward part of that call | The script runs the function on up to 8 cells along each divided dimension. Every block's lengths and labels are then compared with the trial's |
| Which values does the trial get? | Real ones, since a few time series lie in every map and the script would inflate the whole input. Random ones, since `groupby_bins` fails if no value is in a bin | Those of a few chunks, repeated. If the function fails on them, one real block |
| How are other dimensions written? | A `ChunkGrid` for each variable, which has at most four axes and exchanges shared chunks | Blocks are all of one shape, so each has whole chunks of every variable. The writer only counts and places them. The chunk cache already lets blocks ignore the input's chunks |
| What is beyond an edge? | NaN, which makes `differentiate` differ from xarray's and needs invented coordinates | Nothing: the halo ends there. `map_overlap` asks for its `fill` |
| What is a coordinate across a periodic seam? | Its own value, so that `differentiate("lon")` would divide by -358 degrees without a word | An evenly spaced one goes on past its ends |
| In which order are sums made? | One running sum over the windows. Their length follows the number of machines, and so would the last bits | One dimension at a time. Windows are a power of two long, and their results are combined as the digits of a binary counter, which is the tree of `merge_along` |

The check for dependence on the blocks now cuts all joined dimensions at once, from cells that are already in memory, so it usually takes one more call. It also splits a box in two
unequal parts and merges their results, which catches a mean of means.

## The figures
They are processor seconds on a busy host, from single runs, with 4 workers and 0.4 GB in each variable ([raw](../bench/figures/apply.csv)). Wall times there mean nothing.

**The size of a block** (d013c7b0). xarray, flox and xgcm spend 3 to 7 ms on a call whatever its size, so the limit is 2^22 cells, and not `map_overlap`'s 2^20.
Only gcm-filters, which passes over its block many times, would do better with less.

| most cells | 2^18 | 2^19 | 2^20 | 2^22 |
| --- | --- | --- | --- | --- |
| xgcm | 13.3 | 7.6 | 6.0 | 5.7 |
| spectra | 7.2 | 3.8 | 3.3 | 2.7 |
| density classes | 21.2 | 13.2 | 12.6 | 11.8 |
| gcm-filters | 14.2 | 11.6 | 13.3 | 17.1 |

**Beside Dask distributed** (6fce0d2a). Dask used more as the host grew busier, so its figure from a quieter run is given too.

| task | Blockwork | Dask | share | Dask, quieter | share |
| --- | --- | --- | --- | --- | --- |
| trends | 3.9 | 21.6 | 0.18 | | |
| xgcm | 5.6 | 18.7 | 0.30 | 13.4 | 0.42 |
| a filter in time | 8.3 | 19.8 | 0.42 | 18.1 | 0.46 |
| spectra | 3.1 | 6.0 | 0.51 | 5.6 | 0.55 |
| gcm-filters | 23.5 | 45.2 | 0.52 | 29.8 | 0.79 |
| density classes | 11.6 | 19.9 | 0.58 | 13.5 | 0.86 |
| percentiles, on a ninth of the data | 9.2 | 12.2 | 0.76 | | |

The last four miss the target of 0.5. Both sides run the same function there, and it is most of the cost: flox's quantile spends 16 of its 18 s in one `partition`.

**Time series from maps.** Each map is inflated once at any limit on memory. With 400 MB, the workers take 3.0 s for 4,000 maps, 9.5 s for 8,000 and 33 s for 16,000 (1.3 GB),
and none holds more than 290 MB. So a quadratic term remains: every block touches every map, and a block with longer series has fewer of them. Rechunking through a
second, temporary store would remove it, and was not built.

## What went wrong
- 16,000 maps first did not finish in 100 s. A worker forgot its plans of the chunks whenever it had 8,192, and so planned each map anew for each block. It now keeps 131,072.
- The check took the middle half of a block, which a reversal maps onto itself, so `sortby("lat", ascending=False)` passed it. The part is now off the center.
- Testing a merge on a whole block made that block take 3.5 times as long, while all others waited for it. It now takes about a sixteenth of the block.
- We took a function's type to be fixed. xarray's `quantile` gave different types in different blocks of a field with land. The output now has the trial's type.
- The first runs beside Dask (36e0b6c1) showed almost no gain. Nearly half of the samples in a profile were the script's idle threads of OpenBLAS, 62 on this host, which spin for a moment
  whenever their pool starts. The table above was measured with `OPENBLAS_NUM_THREADS=1` on both sides. A job still pays this.
