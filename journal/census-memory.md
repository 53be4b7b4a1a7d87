# The census keeps no copy of its input

2027-01-04

> **Replaced in part.** Reading has moved into the library, where a machine's workers share [one cache of chunks](chunk-cache.md). [Windows](windows.md) now bound the census's memory.

## The problem
The first version (822bab4, "Add the eddy census, its synthetic ocean and its catalog writers") read each block into memory. We
ran it in one process on a file of 537 MB, in 4,1,8,8 blocks (counted along time, depth, y and x). Reading and packing the ghost
cells took 0.55 s, which was as long as all of the arithmetic.

## The options
To see where that time went, we timed the ways to get 512 MiB into memory, on a virtual machine. All times on this page are from a busy shared host.

| | seconds |
| --- | --- |
| touch fresh 4 KiB pages | 0.18 |
| the same with `MADV_POPULATE_WRITE` | 0.13 |
| the same with huge pages | 0.06 once, and 0.82 the next time |
| `pread` into touched memory, 1 MiB at a time | 0.09 |
| `pread` a block's rows, 1 KiB at a time | 0.28 |
| copy those rows from one mapping | 0.12 |
| the same, each of 8 blocks mapping the rows anew | 0.22 |

Touching fresh pages is a large part of the cost. We could make that cheaper with huge pages, or we could touch less memory.

## The choice
We touch less memory, which works on any machine.

- **Cells are used where they lie in the page cache** (ec75dd9, "Read the census's cells where they lie, inflate shared chunks
  once, and draw a map"). Loading a block maps its rows, which brings them in from the disk, and copies only its boundary cells,
  which its neighbors need. After the ghost swap, the sweep that smooths the field and computes W unpacks the cells straight from
  the page cache. Blocks that lie side by side share a mapping, and the mappings are bounded. A synthetic block makes its boundary
  cells when it loads, and the rest during the sweep, so its `read_seconds` counts only the boundary.
- Because the file is now read after loading, a block checks the file's size and modification time again at the end of each snapshot.
- **Only the cells that may belong to an eddy are kept.** These are the cells in which W is below a bound on the threshold, and we
  keep their W and vorticity. The threshold itself depends on all blocks, but a block's own share of the variance gives a bound on
  it. Later only the runs of consecutive eddy-core cells are kept, and after that only the eddies.
- **A worker inflates each compressed chunk once.** Blocks that share chunks are placed together, and the first of them to load
  fetches the cells for those that follow. The cells stay in the file's encoding. libdeflate and a vectorized unshuffle replace
  the NetCDF library's filters. If there are fewer such groups of blocks than workers, each worker still inflates the chunks that
  it needs. The default decomposition never splits a chunk.
- **Uncompressed chunks are mapped too** (c593ed4), since they are NetCDF-4's default for a variable with a record dimension. In
  one process, the median of seven runs went from 1.58 to 0.81 s.

A block could also read its ghost cells from the file and skip the swap, which takes about an eighth of the time in one process.
We did not build that. A block is supposed to read only its own part of the input, and the benchmarks' decompositions are meant to
exercise the swap.

### Peak memory
The table gives the sum of every process's own peak resident size, including the mapped file, with `--smooth 8`, at ade3681. The
target allows one and a half times the input, plus 30 MB for each process.

| input | `--blocks` | machines x workers | MB | allowed |
| --- | --- | --- | --- | --- |
| 4,295 MB | 16,1,8,8 | 4 x 4 | 2,834 | 7,072 |
| the same | default | 4 x 4 | 1,088 | 7,072 |
| the same, synthetic | 16,1,8,8 | 4 x 4 | 1,004 | 7,072 |
| 537 MB of float32 | default | 2 x 1 | 156 | 955 |
| the same as 268 MB of int16 | 4,1,8,8 | 2 x 1 | 273 | 552 |
| the same deflated, 537 MB when inflated | 4,1,8,8 | 4 x 4 | 994 | 1,435 |

For blocks that are much narrower than the smoothing's reach, see [census-deep-smoothing](census-deep-smoothing.md).

## Wrong guesses
We expected huge pages to help. Sixteen processes that each touched 256 MiB took 0.17 to 0.19 s with small pages. With huge pages
they took 0.08 s if another run had just ended, but 0.66 s after eight idle seconds. This virtual machine reports free huge pages
to its host, which takes them back, and we take that to be the cause. A job mostly starts on an idle machine, so the census does
not ask for huge pages. (Workers later asked for them for a while, and [that trial](worker-speed.md#huge-pages-were-removed-again)
confirmed this.)
