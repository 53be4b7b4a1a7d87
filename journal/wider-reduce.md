# One reduction serves Datasets, weights, lists and exact medians

2027-01-05

## The problem
An oceanographer who tried fifteen common tasks was refused `weights=`, Datasets and medians. Seven statistics took seven passes, and as steps of one job they took
four times longer still. The target was seven statistics in 1.5 times the time of one.

## Lists and weights
A reduction now has a set of accumulators, and each row of cells goes through all of them while it is in the cache. The sum, the mean and the count share one, and so do
the variance and the standard deviation. Seven statistics thus take four loops over a row, and one inflation of each chunk.

The unweighted variance moves its origin to the mean at each merge, which divides by the count. Weights may be negative, as xarray's may, so any block's weights may sum to 0.
The weighted variance therefore keeps the first value as its origin. Weights are a field with length 1 along the axes on which they do not depend, so a map of areas is not copied for each day.

On 3.4 GB of compressed maps and 8 cores (ab77fedb, three runs), seven statistics took 11.0 to 12.7 processor seconds and a mean 8.8 to 8.9, which is 1.42 times at worst. Dask with flox took 70 to 84 for the seven.
A weighted mean of each map took 10.7 to 11.4, and Dask 33 to 38. The host was far too busy for its clock to say anything, so the targets in wall time are still to be measured.

## Why steps were slower than separate calls
`bw.reduce` chooses its blocks, and divides a reduced axis only while the partial results stay small beside the input. `Job.like` follows the chunks. For files of maps, and the more so with
many workers or little memory, it makes blocks of one or two maps. Each then turned 4 bytes of a cell into as many as 32 bytes of sums, and serialized, sent and merged those, once for each step.
With `memory="2G"` the blocks' states went to the disk as well. The trial's own script was not to hand. Ours shows the steps at up to 1.6 times the processor time of separate calls, and not at four times.

These are processor seconds for six statistics over time of 1.1 GB in 480 maps, from one run each on a busy host ([raw figures](../bench/figures/wider-reduce.txt)). The steps read the variable themselves.

| | 256 blocks, 32 workers | by month, 128 blocks | 480 blocks, in 2 GB | tiles, 120 blocks |
| --- | --- | --- | --- | --- |
| six calls of `bw.reduce`, over the four trials | 43 to 65 | 39 to 53 | 38 to 48 | 31 to 43 |
| six steps, as before (2f6c7404) | 46.7 | 39.4 | 78.7 | 19.1 |
| a partial result holds the cells themselves while those are smaller than its sums (56f9c829) | 37.3 | 40.1 | 55.9 | 18.6 |
| neighboring steps that differ only in their statistic share a pass (28023b4c) | 37.7 | 23.4 | 57.6 | 9.0 |
| **both** (fcc2d52c) | 11.6 | 18.5 | 18.2 | 7.1 |

Neither is enough alone. With a shared pass the sums are larger, so thin blocks lose what the single reading gains.
We rejected having a few blocks read their neighbors' cells too: the chunk cache would learn that as a margin of every block, and keep chunks for readers that never come.

One cost is left. Where a plan's blocks divide only the reduced axis, one block makes the whole result. By month that is 336 MB, and the steps took 5.9 s on the clock against 4.8 s for six calls,
although they used half the processor time. A merge that leaves each member of a group with one slice would cure that.

## Medians
| option | |
| --- | --- |
| hold the cells, and select | One reading, but a block must have all the cells that bear on its part of the result. |
| the search of `bw.quantile`, for each cell of the result | It has a megabyte of bins for each search. |
| move the cells to their owners in an exchange | The whole input would be in flight at once. |
| a search with few bins, each with its least and greatest key | It holds no cells, and works with any blocks and groups, but reads several times. |

The first and the last are built. The blocks are chosen for the first wherever a series fits in one, and the chunk cache turns maps into series, through the disk if it must. In a search the two middle
values stay in one range until they fall into different bins, and then they are the greatest of one and the least of the next. So an even count needs no second search.

On the same 1.1 GB and 8 workers, a mean over time took 6.7 processor seconds, a median over time 13.9, one by month 15.1, and a searched median of all cells 13.5. With `blocks={"time": 8}` there is a search for
each of 583,200 places, with only 8 bins, and it took 61. That is the price of dividing a reduced dimension by hand.

## Datasets, and more than four dimensions
A job for each variable would have been simpler, but its output could not appear all at once. So a Dataset is one job, on the grid of its largest variable. Each other variable is laid on the same axes, and where its length differs,
a block takes the same share of it. That covers a map beside a volume, and the staggered cells of a C-grid. Dimensions beyond the fourth are folded into an axis with others that are all reduced or all kept. The library's own reader
has four axes, so xarray reads such a variable, more slowly. The results go through the writer of `bw.apply`, after an exchange that makes tiles of one shape.

## Wrong guesses
- We expected `--check` to pass a reduction, and took its first complaint for a fault of holding cells. It also refused the old standard deviation in thin blocks, because it compared a plane that holds only rounding errors.
  A merge may now say that its values have several forms.
- `--check` also numbered merges by each block's count of callbacks, and failed on any merge that follows one which only some blocks receive. It now numbers them by their step.
