# One reduction for weights, quantiles, classes and Datasets

8 January 2027. All times are from 4 cores of a host whose load was 45 to 170, so only large ratios mean anything.

## The problem
`bw.reduce` had no weights, variance, median or Datasets, and nothing measured fields inside labels. Sums in classes of density took 144 processor seconds where
flox took 9, because Dask and pandas found each cell's class and the engine then looked it up in a tree. Commit ab4366e7 had most of these calls. We took its
accumulators, its folding of dimensions and its search for medians, and wrote the rest anew.

## The result
[bench/reductions.py](../bench/reductions.py) runs each call and its peer in turn, and compares their answers. The peers are xarray with Dask and flox, and
xhistogram for `classes`. We profiled on 2192 x 180 x 360 cells. These are seconds on 3653 x 150 x 300, over three runs each
([raw figures](../bench/algorithms/reductions.csv)). The last two runs are of 6e00190a. The first led to that commit, which changes only the plain climatology.

| task | plain | its peer | deflated | its peer | our most MB | the peer's least |
| --- | --- | --- | --- | --- | --- | --- |
| climatology | 0.51 to 0.95 | 1.47 to 2.18 | 0.80 to 1.09 | 3.61 to 4.10 | 442 | 939 |
| daily-climatology | 0.81 to 0.84 | 3.59 to 5.94 | 0.87 to 1.69 | 5.06 to 8.65 | 511 | 3307 |
| monthly-means | 0.40 to 0.62 | 1.02 to 2.03 | 0.78 to 1.08 | 3.16 to 3.85 | 303 | 853 |
| percentiles | 0.77 to 1.12 | 3.93 to 5.57 | 1.03 to 1.59 | 6.16 to 8.33 | 526 | 1815 |
| median | 0.89 to 1.10 | 4.29 to 4.93 | 1.46 to 2.20 | 6.69 to 8.16 | 875 | 1360 |
| weighted-mean | 0.36 to 0.52 | 0.61 to 1.18 | 0.75 to 1.18 | 3.35 to 4.41 | 230 | 475 |
| several | 0.59 to 0.73 | 1.36 to 1.91 | 0.93 to 1.28 | 4.21 to 4.66 | 257 | 945 |
| classes | 0.92 to 1.21 | 2.35 to 2.89 | 1.06 to 1.45 | 4.98 to 7.46 | 328 | 1268 |
| lazy-groups | 1.06 to 1.26 | 3.46 to 3.94 | 1.08 to 1.67 | 6.01 to 8.74 | 303 | 1396 |
| eddy-means | 0.57 to 0.97 | 2.50 to 4.18 | 0.86 to 1.68 | 4.95 to 7.33 | 291 | 1395 |

The geometric mean is 3.4 times as fast on plain input, and 4.6 on deflated. The worst single run was 1.2 times as fast.

**On 6 MB there is no gain.** The calls took 0.41 to 0.56 s and their peers 0.37 to 0.81, in one run each, and seven of ten were slower, by up to 0.12 s. That is
the cost of starting a job. In a profile of the weighted mean, 28% of the samples were idle threads of OpenBLAS, and 8% were in the engine. That fixed cost is also
what keeps the plain runs from their floor, which is one copy of 660 MB out of the page cache.

## Blocks may divide the groups
If blocks divide the cells, percentiles by day of the year need every map in every block, and monthly means need a merge as large as the result. So the job's grid
may have the groups in place of time. A block then reads every 1 January, say, as whole maps, and nothing is merged. These are processor seconds, over three runs,
with only this switched.

| | plain: groups | cells | deflated: groups | cells |
| --- | --- | --- | --- | --- |
| climatology | 1.0 to 1.3 | 0.9 to 1.1 | 2.7 to 2.8 | 2.3 to 2.7 |
| daily climatology | 1.8 | 2.3 to 2.5 | 3.5 to 4.0 | 4.2 to 5.0 |
| monthly means | 1.0 to 1.1 | 1.3 to 1.4 | 2.2 to 2.5 | 3.5 to 3.8 |
| percentiles | 1.6 to 2.1 | 2.1 to 2.7 | 2.5 to 3.7 | 5.2 to 6.8 |

It is chosen if the groups are of similar size and a chunk serves few of them. We had guessed that it always wins. For twelve months it does not, so plain input with
a small result is divided by place. For deflated input we kept it, expecting that it pays once machines would have to send each other chunks. That is not measured.

## Quantiles
A block that holds its cells sorts sixteen places at once with Batcher's network, whose comparisons do not depend on the values. For six values in a group, sorting
was under 1% of the call's samples, and for 2,192 it was 14%. Where the last axis is reduced, or the groups vary along it, the block selects instead.
If no block can hold the cells, each quantile of each place has a search that narrows a range of keys in every pass. We did not time the network against selection.

## Classes
The engine finds classes itself, from edges or labels, and a joint histogram is a sum whose groups are the bins. It has one rule, that of NumPy. The bins of pandas,
which have their upper edges, are the same bins with each edge moved to the next double. Groups with few places share a page of accumulators, so that a million
bins are not a million allocations. The first version looked every bin up in a table, and `classes` took 2.1 to 2.6 processor seconds. A loop without branches for
even bins, and keeping the scatter's constants in registers, together made that 1.3 to 1.9. We did not time the two apart.

## Sliding
`reduce`, `histogram` and `measure` slide if they have 134 million cells or more, and no merge runs along the first axis. That includes blocks that divide the groups.
It costs nothing that we could see. These are processor seconds, over three runs.

| | plain: sliding | not | deflated: sliding | not |
| --- | --- | --- | --- | --- |
| percentiles | 1.6 to 2.1 | 1.8 to 2.1 | 2.5 to 3.7 | 3.3 to 3.6 |
| weighted mean | 0.9 | 0.8 to 1.0 | 1.6 to 2.3 | 2.5 to 2.6 |
| means inside eddies | 1.5 to 1.7 | 1.6 to 1.7 | 3.3 to 3.7 | 3.0 to 3.5 |

Windows of 2 million cells were no better than those of 8 million. Two shapes do not slide, and we reasoned about them without building them:

- **A mean over all times.** Each window would put a whole map of sums through the scan. Sums of floats fail the scan's predictions, so it would run in order.
- **A call with `output`.** Its chunks are all of one shape, and windows follow the input's chunks, so a chunk of the output may need two windows.

## Measure
The version at ab4366e7 sorted its rows across the blocks, in a merge and a redistribution. The DataFrame must fit in the script anyway, so blocks now give their rows
as they are, and the script adds up those of labels that span blocks. That was 0.6% of the samples. If the labels lack an axis, as a map of basins lacks time, every
block along it would repeat the same rows, so they merge along it first.

## Differences from xarray that the earlier version had
Its review found that an empty group counted 0, and that a class without values summed to 0 where flox gives NaN. Both now give NaN. These have tests, as have
numbers whose units name a date, variables that swap names before a resume, and weights along a dimension that is a scalar coordinate of the field.
