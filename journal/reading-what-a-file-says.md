# The census reads what a file says

2027-01-08

## The problem
The census guessed for itself what each axis and unit was, and fell back on a default. Reproducers on made-up files, modelled on real ones, gave wrong catalogs with status 0:
one cyclone became four eddies on a grid whose rows begin in the north, OSCAR's longitudes from 20 to 420 gave 4,794 eddies for 4,367, three members of an ensemble became three levels, and millimetres became metres.
It now asks [the one description of a field](../docs/axes.md). This page has the choices that were left to the census itself.

## A hole in an axis
Only the last of these was built.

| option | for | against |
| --- | --- | --- |
| break the labelling at the hole, and leave the derivative undefined there | the library's calls do so | smoothing still mixes the two sides, unless the hottest loop gets a new test |
| make the cells beside the hole land | the labels keep the input's shape | each side loses a column, so a sorted box has another catalog than the same box unsorted |
| **read a sorted box from its true start, and put one cell of land in any other hole** | no kernel changes, and each side has exactly the eddies that it has alone | the labels gain a row or column, whose index is -1 |

One list of places for each axis, and one function, `ModelAxes::stored_parts`, now serve the census's readers and `ModelGrid::velocities`, which each had their own code for the seam.
A hole in 2-D coordinates is refused with the `roll` that mends it, since the geometry is computed from the stored maps in tiles.

## Where v points on a mirrored grid
We had thought that the sign of the determinant made mirrored grids safe. It does so only if `v` points toward rising rows. A model's `v` always points to the left of its `u`,
so on a mirrored grid somebody has reversed an axis, with or without negating its component. The coordinates are the same in all four cases, and `sea_water_y_velocity` does not tell them apart.
We did not try the divergence of the flow, which would be a statistical guess. The file is refused unless it says "eastward".
`--components east` was no remedy for a bent grid such as MPI-ESM's, so the option gained `falling-rows` and `falling-columns`. They negate the factor that already converts units, and cost nothing.

A `long_name` of "zonal" is no evidence of the east: MITgcm's and POP's files say that of components along the grid.

## Axes in another order
Each file's field becomes a view on (time, depth, y, x) before any other rule looks at it. If x is not the last axis, a block's part of each level is copied into rows.
We first left 2-D coordinates in their stored order, to keep their ids. The property test then found an eddy cut in two on a globe stored as (x, y), whose seam lay between its rows. Such a grid is now transposed.

We also first took the first of four axes for time whatever the second was. The same test showed that an extra axis of length 1 then made unmarked levels into snapshots.
We then kept that only before an axis of levels, as in `(record, depth, y, x)`. That still linked the members of `(run, depth, y, x)` into tracks, so the first axis must now also be unlimited, which is how models write their records.

## Land that looks like clipped water
Clipped jets and lost land that was clipped have the same numbers, so no check can pass one and refuse the other. Asking every file without missing values for an option would refuse each box of open sea.
The checks therefore stay as they were, and `--land-is-marked` turns them off. It is off by default because packed land would otherwise be taken for water.

## What it costs
The seven runs on real data keep their catalogs to the byte. These are the medians and ranges of nine alternating runs of a census of `blockwork synth 8,8,1024,2048`, with `--smooth 8`, in four processes on four cores.
The host was busy, so user time says more than wall time.

| input | user seconds before | after |
| --- | --- | --- |
| 1-D axes | 0.71 (0.59 to 0.75) | 0.70 (0.64 to 0.85) |
| a curvilinear C-grid | 1.33 (1.26 to 1.40) | 1.35 (1.10 to 1.39) |
| 1-D axes in cm/s, which are now converted | 0.76 (0.73 to 0.86) | 0.82 (0.76 to 0.89) |
| 1-D axes stored as (x, y) | refused | 2.21 (1.98 to 2.48) |

A file stored as (x, y) thus takes three times the processor time of an ordinary one. Each level is copied into rows once for the ghost cells and again for the sweep, a cell at a time. We did not tune that.
