# Grids of several tiles

2027-01-09

## The problem
LLC grids, cubed spheres and HEALPix were refused. [Their census](../docs/spec/tiles.md) needs a cell's neighbor beyond a tile's side, for geometry, faces, smoothing and labels.
Inputs have 6 to several thousand tiles in any orientation, and the largest snapshot is 54 times a machine's memory.

## Where the tiles go

| | for | against |
| --- | --- | --- |
| a fifth axis | it is how the files have it | every box, array, kernel and message has at most four |
| one array, with the tiles laid beside each other | one tile's code serves | no layout closes a sphere, and ids would depend on it |
| **the tiles' rows follow one another** | C order, and so every id, is that of `(tile, j, i)`. A block is a box in one tile, so no kernel changes | code that takes the row before for a neighbor is wrong, so each such call must cross joins or refuse |

`Grid::tiles` holds the joins. `TileMap` lays the tiles around one into its plane, and `TileRoutes` derives from that who needs whose cells. Ghosts, links and labelling all use those two.
The north fold keeps its own mechanism: it has points that repeat others, and a side that is joined to itself.

## Corners
Where three tiles meet, a deep ghost layer is no plane. Swapping after each pass of smoothing would be exact, but costs a round for each.
So blocks smooth as before, and the cells within reach of such a corner are smoothed once more by their true neighbors (`apps/census/analysis/tears.hpp`). Only blocks at those corners pay.

## Reading
Each file is restated as variables of `(time, depth, rows, i)`, whose cells a `Supplier` takes from the ordinary variable. So the cache of chunks, web servers and buckets serve every layout.
A raw file is a variable of one axis. A variable of five axes is indexed with its second and third as one. A shrunk file's rows are found from its mask's count of wet cells in each line.

A cell on a side needs one face of the joined tile. Its block reads that line itself, which costs no round. Smoothed ghosts come as messages, as across a seam.

## Measured
On a busy host, with one process, 2 snapshots of 8 levels and 48 million cells, so geometry is a large part. Seconds of user time, the better of two runs:

| one curvilinear tile, NetCDF | LLC480, `.data` | shrunk | compressed NetCDF | HEALPix 512, Zarr |
| --- | --- | --- | --- | --- |
| 0.33 | 0.42 | 0.67 | 0.86 | 1.33 |

The kernels are the same. The rest is expanding, decoding, or HEALPix's reordering and sines. Small tiles cost their blocks: on 2 machines of 2 processes, about 7 million cells took 0.4 s in 13 tiles, 0.8 s in 373 and 3.0 s in 3,335.
The real grids of LLC90, with ECCO's transports and height, and of CS32, with noise, give the reference's joins and catalog. No real shrunk file or HEALPix ocean was at hand.

## What a snapshot larger than a machine still needs
- Geometry is computed only for the cells that a machine's blocks ask about, but `memory_model.cpp` still counts all of it. Compressed coordinates are read whole.
- Blocks are cut by cells and not by wet ones, and those of only land are read, computed and linked. `RawMask::wet_before` has the counts by which to cut.
- The script counts a mask, and every process holds 8 bytes for each of its lines: 40 MB for a mask of LLC4320.
- The planner of chunks knows nothing of restated variables, so two machines that need one compressed chunk both read it.
- The faces beyond a tile are not read ahead.
- Joins are found by comparing the boxes of all pairs of sides.
