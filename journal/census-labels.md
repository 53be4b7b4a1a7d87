# The census's labels, and its map

2027-01-05

## The problem
Analysts want to average a field inside each eddy, so the census has to write the id of each cell's eddy. As int64 that is as many
bytes as the input, 3 TB at the full size, and it may add only 50% to the run. The census never has such an array: a block knows
only the runs of consecutive eddy-core cells that it has, and learns which eddy each belongs to only after the snapshot's
*collector*, the block that joins them, has done so.

## Who fills in the cells
The collector sends each block one id for each of its local components (the parts of eddies that it found), which takes one more
exchange in each window. The block has kept its runs, and hands them to `write_field` (09ed5b5). A chunk's cells exist only while
it is compressed.

`write_field` first took only whole arrays. Where blocks differ in size, nearly every chunk is shared by several of them, and the labels
would have crossed the network, and entered the replay logs, at 8 bytes a cell. So it now also takes a `SparseArray`, whose shared
parts travel as runs (c6e012b).

## The options for the codec
We compressed the reference's labels of a synthetic ocean, in chunks of 4 MB, with numcodecs on a busy shared host. The label changes
from one cell to the next in 2.7% of them. The census itself took about 15 ns a cell there. The raw figures of this table were not kept.

| codec | ns for a cell | bytes for a cell |
| --- | --- | --- |
| Blosc, byte shuffle, Zstandard 1 (what `write_field` uses for other arrays) | 12.8 | 0.355 |
| the same without the shuffle | 7.5 | 0.132 |
| **the same, and the chunk as one block** | **3.2** | **0.061** |
| Blosc, LZ4, no shuffle | 2.1 | 0.248 |
| Blosc, LZ4, byte shuffle | 5.8 | 0.954 |

We chose the row in bold. The shuffle hurts because it turns each run into as many runs as its value has distinct bytes.
Compressing the chunk as one block helps because a row mostly repeats the row before it, and Blosc's own blocks are too short to
hold both. LZ4 is quicker, but four times as many bytes must then be synced. We did not try to give Zstandard the runs directly,
since it offers that only in its unstable interface. NetCDF labels keep shuffle and deflate, which every reader has, and are
slower.

## What the labels cost
These are runs on the 4.3 GB input with 16 workers, on an idle AMD EPYC of 32 cores. They give the median seconds, and the worst in brackets
([raw figures](../bench/figures/model-grids.csv)):

| commit | blocks | without | with `--labels` to Zarr | added |
| --- | --- | --- | --- | --- |
| e49c6d3 | 16,1,8,8 on 4 machines | 0.81 (1.02) | 1.24 (1.30) | 52% |
| e49c6d3 | left to the census | 0.61 (0.62) | 0.96 (1.07) | 58% |
| 0a0df51 | 16,1,8,8 on 4 machines | 1.17 (1.18) | 1.70 (1.96) | 46% |
| 0a0df51 | left to the census | 0.55 (0.64) | 0.89 (0.93) | 61% |

**The target of 50% is met with one decomposition and missed with the other.** The two commits ran on different hosts, and the
reading of plain files changed between them. At e49c6d3, 0.15 s passed between the end of the job and the store's appearing.
Nearly every chunk had a directory of its own to make and to sync, so an array's chunks now share one (ed9798e), which left 0.05
to 0.10 s. Since the same commit, only the cells of the runs are cleared after a chunk is compressed, because clearing the whole
buffer had taken up to 0.7 s of the processor. What remains is Zstandard's 2.4 ns a cell, which neither blocks that fit the
processor's cache nor its faster levels lowered by more than a tenth, and the syncing of each chunk.

The 2-D coordinates of a curvilinear grid need the geometry of every cell. Only the machine that writes the file computes them, on
several threads, while the analysis goes on.

## Compressing straight from the runs
The census then became quicker, and the labels added 70%. A compressor spends its time looking for repeats, and the runs already say
where those are: a cell repeats the one above it, or the one before it. So we find the matches from the runs, and never make the cells.
These are the medians of three runs on the same input, on an idle host ([raw figures](../bench/figures/model-grids-trials.csv)).

| option | MB | blocks left to the census; 0.42 s without labels | 16,1,8,8; 0.59 s without |
| --- | --- | --- | --- |
| paint the cells, and let Zstandard search them | 34 | 0.73 | 1.00 |
| give our matches to `ZSTD_compressSequences` (efff1f2) | 28 | 0.74 | 1.02 |
| write our matches as an LZ4 block (efff1f2) | 73 | 0.66 | 0.95 |
| the same, and the writer makes the files, not the workers (ee5d9f2) | 73 | 0.78 | 1.17 |
| **LZ4, in chunks of 2^22 cells that may span blocks** (5f2da53) | 73 | **0.52** | **0.69** |

The last two rows of the last column ran on four machines. **The target is now met**: the labels add 26% and 17%. The price is a store
2.2 times as large, which is still under 2% of the input, and chunks of 32 MB for a reader to decode. NetCDF labels are unchanged.

We had expected the codec to be the whole cost. It saved 1.5 s of the processor, but little time, because making and syncing each of
1,024 files took 3 ms. Zstandard's call still needs the cells, and belongs to its unstable interface. LZ4's format is small enough to write
by hand, and a test has Blosc decode thousands of random chunks. A chunk that would not shrink goes to Blosc as before.

## The map
The old map was painted pixel by pixel on 1-D axes, with no axes or legend, from a catalog in memory. Now no machine holds the catalog,
and the grid may be any shape. Debian has plotting libraries for C++ (MathGL, PLplot), but every worker would load them and their
dependencies for a picture that one process draws. So the command runs matplotlib in a Python of its own, after the catalog is in place
(cbb926c). We did not build the alternative. The cost is that `--map` needs a Python with matplotlib, which is looked for before the
job starts; the bundle does not bring one.

The command itself reads the last 200,000 rows of the catalog and at most 500,000 cells of the last snapshot, so the script needs no
reader for NetCDF or Zarr, and its time does not grow with the input. A whole census of each of our real files, with its map, took 1.2
to 1.8 s on a busy shared host. The coasts are a contour of the input's own land, since a coastline from elsewhere would have to be
downloaded, and would not match a model's.
