# Labelling: runs of cells, joined up a tree, for the census and analysts alike

2027-01-05

## The problem
An analyst needed 40 lines to label a field with Blockwork, and 7 with Dask. The census had a fast labelling of its own, but only for its four axes, its one
connectivity and its own sums. We wanted one labelling for both, with the census at most 5% slower for it. The rounds may grow only with the logarithm of the
number of blocks, whatever the shape of the regions, and no block may hold the whole answer.

## The design
1. A block finds the **runs** of selected cells along its rows, joins them by union-find, and measures each component. It keeps the runs and drops the cells.
2. In one exchange, it sends the runs on its borders to the neighbors after it. They work out which components touch.
3. Without tracks, boxes of 16 blocks send their components to a **collector**, and boxes of 16 boxes do the same, up to the whole grid. A collector keeps the
   regions that are complete, and passes on only the components on its box's surface. Labels, if they are wanted, come back down.
4. With tracks, each snapshot has one collector, as in [the census's plan](census-plan.md). Tracks are then found by pointer jumping among the collectors.

The algorithm sees a measure only as a table of bytes, with a function that combines its rows. So it is compiled once, and serves the census's sums,
`bw.label`'s statistics and an analyst's own struct.

## The options
**How to join the components.** Passing the lowest label between neighbors until nothing changes, as [the example](../examples/connected_regions.py) does, takes
a round for each block that a region winds through. We ruled it out for that, and did not time it. The other choice is how many groups meet at a collector, where
4,096 means that one block joins everything. The input is 384^3 cells of noise, with 3.0 million regions that just span the cube, in 4,096 blocks on 8 workers.
These are medians of three on a busy shared host (load 48 to 61), at fd176ec. [Raw figures](../bench/figures/labelling-ways.csv).

| groups at a collector | rounds of labelling | seconds | processor seconds | largest process |
| --- | --- | --- | --- | --- |
| 2 | 13 | 1.12 | 2.65 | 62 MB |
| **16** | 4 | 1.06 | 2.38 | 73 MB |
| 4,096 | 2 | 1.11 | 2.35 | 277 MB |

The times do not differ by more than the noise. One collector holds every open component, though, and pairs take three times the rounds.

**The census on its own code, or on the library.** These are processor seconds for a synthetic census of 16 x 4 x 2048 x 2048 cells on 4 workers, as the median
(and the worst) of seven alternating runs on the same busy host. The own code is 693bb72, and the library is 40e3e09 with 9615fd3 applied. The catalogs were the
same to the byte. [Raw figures](../bench/figures/labelling-in-the-census.csv).

| blocks | own code | **library** | costs | target: 5% |
| --- | --- | --- | --- | --- |
| as the census chooses them | 1.70 (1.97) | 1.76 (2.10) | 4% | met |
| 256 of a million cells | 1.60 (1.67) | 1.65 (1.78) | 3% | met |
| 4,096 of 65,536 cells | 2.41 (2.61) | 2.67 (2.75) | 11% | **missed** |
| 65,536 of 4,096 cells | 5.29 (5.57) | 5.70 (6.31) | 8% | **missed** |

On an idle host, [the standard input](window-length.md#the-librarys-labelling-and-the-reshaping) took no longer on the library, in the census's own
blocks or with `--blocks 16,1,8,8`. For the small blocks above, a profile shows no one cause. The library allocates more for each block and each border, because it keeps a list for each direction and serializes the measures
between the steps. The blocks of the 3 TB run have millions of cells, so we kept the one implementation.

## Against the targets
`bench/run.py label` finds the 47,623 regions of 1,024 snapshots of 720 x 1440 cells (4.2 GB), with their statistics, on 16 cores of an idle host, at 06ace60.
Times are those of whole processes, as the median (and the worst) of three alternating runs, and all answers agreed. [Raw figures](../bench/figures/labelling.csv).

| seconds | deflated NetCDF | Zarr | target |
| --- | --- | --- | --- |
| `bw.label` | 2.21 (2.64) | 2.10 (2.32) | |
| connected-components-3d 4.1.1 on one core, with its reading | 25.2 (28.8) | 19.9 (20.0) | |
| the ratio | 11.4 | 9.5 | 8: met |
| an eighth of the input, with dask-image 2026.5 on Dask distributed | 38.1 (40.3) | 30.9 (30.9), in two runs | |
| the ratio of the rates, in bytes a second | 138 | 118 | 50: met |
| that eighth with `bw.label` | 1.34 (1.34) | 1.49 (1.58) | |
| the ratio on that same eighth | 28 | 21 | |
| the same, without starting Python or Dask's cluster | 90 | 49 | |

- About 0.9 s of our time is Python importing xarray and Dask, which is why the ratio is so much lower on the small input. The ratio of the rates assumes that
  dask-image takes eight times as long for eight times the input. We did not run that.
- connected-components-3d is spared the sums and extremes of the values. Dask's statistics are a `groupby` in each chunk, since dask-image's own take a pass for each region.
- The series ran out of its time before dask-image's third run on Zarr. GUDHI ran on one other core during the first two minutes.

## What is left
With tracks, one worker joins all the regions of a snapshot. That bounds the size of a snapshot, and not the length of the series.
