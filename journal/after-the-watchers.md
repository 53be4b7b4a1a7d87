# What deleting the watchers, and the first work on speed, gained

2027-01-08

This page records measurements and not a decision. Each series had a fresh virtual machine of 32 AMD EPYC cores that ran nothing else. The two commits took turns,
three runs each, and all runs are given. Times are seconds from launch to exit. Every census ran on 8 local machines of 4 workers, of which one fell silent in round 3.

## The full size

    blockwork census --synthetic 1024,42,2400,3600 --seed 91 --smooth 8 --blocks 1024,1,8,8 \
        --machines 8 --processes 4 --freeze m5@3 -o catalog.csv

| 7dd1fa42 | 8de57aff |
| --- | --- |
| 147.9, 146.8, 146.3 | 136.3, 138.7, 137.4 |

All six catalogs had 39,558,295 eddies and the known digest, `fdb36a60f52be31e`. So [the new order of W's moments](census-reading-to-candidates.md#w) changes nothing there.
We did not measure separate machines, where the writer was the limit and [its gain](hash-once.md) should matter most.

## Seven loads
The censuses have `--smooth 8`. Each catalog's exact columns equalled those of 7dd1fa42, and each drill's answer the reference's. The drills ran on 4 machines of 4 workers, undisturbed.

| load | 7dd1fa42 | e08608c6 | medians of processor time, for the whole host |
| --- | --- | --- | --- |
| a quarter of the full size | 38.17, 37.83, 37.52 | 35.39, 35.11, 34.76 | 10.1 and 9.4 ns a cell |
| its 1,024 snapshots with one level, so mostly rows | 5.97, 6.00, 5.86 | 4.95, 4.71, 4.79 | 15.2 and 12.6 ns a cell |
| 32 days of 6 x 2400 x 3600, as deflated NetCDF | 3.46, 3.04, 3.01 | 2.55, 2.49, 2.43 | 37.1 and 30.1 ns a cell |
| the same as Zarr with zstd | 2.98, 3.03, 2.95 | 2.75, 2.61, 2.58 | 24.1 and 21.5 ns a cell |
| a drill of 1,024 states of 1 MiB, 20 rounds, `--commit 2` | 15.96, 16.36, 16.25 | 12.91, 12.63, 12.87 | 81.7 and 61.2 s |
| a drill of 65,536 tiny blocks, 600 rounds | 5.77, 5.96, 5.48 | 5.53, 5.14, 5.01 | 84.5 and 75.2 s |
| a drill of one round | 0.10, 0.12, 0.11 | 0.09, 0.06, 0.08 | 0.3 and 0.2 s |

An earlier series had 5e8802db, with [launches](launches.md) and [the description of fields](describing-fields.md) but no work on speed. It was noisier, and showed no cost beyond that noise:
the quarter took 45.19, 38.45 and 37.26 s against 41.77, 44.22 and 37.54, and the tiny blocks 9.11, 5.71 and 3.87 against 5.40, 5.63 and 5.44.

## Against the targets
| target | result |
| --- | --- |
| a synthetic cell 2.3 times as fast | **1.07** |
| deflated floats 2.3 times; zstd 1.8 times | **1.23**; **1.12** |
| the load of rows 2.5 times as fast, once rows leave in parallel and the window slides | **1.25** so far |
| the CSV's writer at 0.3 of its processor time | 0.25 for its launcher, and **0.35** with its node, on a busy host |

**A wrong guess.** The kernels' own pages, from single cores of a busy host, add up to about a sixth of a synthetic cell. With all 32 cores at work it is 7%, and a cell costs 9.4 ns here against about 5 there.
We have not profiled the full host, so we do not know how much of that is shared cores, memory, or workers that spin while they wait for a window's end. That profile should come before more work on the kernels.

## Lines
We wanted the product (`src`, `libs`, `include`, `apps` and `python`) 4,500 lines shorter. Deleting the watchers removed about 5,100. Tickets, marks, declared input and the description of fields
then added about 3,550, which left 1,544 fewer at 5e8802db. With the kernels, the inflater and the fixes since, it is **2,416 lines longer** than at 7dd1fa42.

## One compiler cache
CMake now gives ccache each checkout's root as its base. A second checkout found 711 of its 715 objects there, and built in 22 s.
