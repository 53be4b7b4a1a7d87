# The census keeps no copy of its input

## The problem
The first version (822bab4, "Add the eddy census, its synthetic ocean and its catalog writers") read
each block into memory. With a 537 MB file cut into 4,1,8,8 blocks (along time, depth, y and x), in one
process, reading and packing ghosts took 0.55 s, as long as all of the arithmetic. Where did that go?
For 512 MiB, on a virtual machine:

| | seconds |
| --- | --- |
| touch fresh 4 KiB pages | 0.18 |
| the same with `MADV_POPULATE_WRITE` | 0.13 |
| the same with huge pages | 0.06 once, and 0.82 the next time |
| `pread` into touched memory, 1 MiB at a time | 0.09 |
| `pread` a block's rows, 1 KiB at a time | 0.28 |
| copy those rows from one mapping | 0.12 |
| the same, each of 8 blocks mapping the rows anew | 0.22 |

## Huge pages were a wrong guess
Sixteen processes touching 256 MiB each took 0.17 to 0.19 s with small pages. With huge pages they took
0.08 s if another run had just ended, and 0.66 s after eight idle seconds. This machine reports free
huge pages to its host, which takes them back; we take that to be the cause. A job mostly starts on an
idle machine, so the census does not ask for them. The cure that works anywhere is to touch less.
(Workers later asked for them for a while, and [that trial](worker-speed.md#huge-pages-went-out-again)
confirmed this.)

## The choice: touch less memory
- **Cells are used where they lie** (ec75dd9, "Read the census's cells where they lie, inflate shared
  chunks once, and draw a map"). Loading maps a block's rows, which brings them from the disk, and
  copies only its rim, the cells that its neighbors need. After the ghost swap, the sweep that smooths
  and finds W unpacks straight from the page cache. Mappings are shared by blocks side by side, and
  bounded. A synthetic block makes its rim when it loads, and the rest as the sweep goes: so its
  `read_seconds` counts the rim alone.
- Since the file is then read after the load, each snapshot of a block ends by checking its size and time.
- **Only cells that may be cores are kept**: W and vorticity where W is below a bound on the threshold.
  The threshold itself needs all blocks, but a block's own share of the variance bounds it. Later only
  runs of consecutive cores are kept, and then only eddies.
- **Compressed chunks are inflated once on a worker.** Blocks that share chunks are placed together, and
  the first to load fetches for those that follow it. They stay in the file's encoding. libdeflate and a
  vector unshuffle replace the NetCDF library's filters. With fewer such groups than workers, each worker
  still inflates the chunks that it needs; the default cut never splits one.
- **Uncompressed chunks are mapped too** (c593ed4), as a record dimension makes them the default in
  NetCDF-4. In one process, the median of seven runs went from 1.58 to 0.81 s.

A block could read its ghosts from the file and skip the swap, which is about an eighth of the time in
one process. We did not build that: a block is to read only its part, and the benchmarks' cuts are there
to exercise the swap.

## Peak memory
The sum of every process's own peak resident size, mapped file included; `--smooth 8`; at ade3681.
The allowance is one and a half times the input, and 30 MB for each process.

| input | cut | machines x workers | MB | allowed |
| --- | --- | --- | --- | --- |
| desk size, 4,295 MB | 16,1,8,8 | 4 x 4 | 2,834 | 7,072 |
| the same | default | 4 x 4 | 1,088 | 7,072 |
| the same, synthetic | 16,1,8,8 | 4 x 4 | 1,004 | 7,072 |
| 537 MB of float32 | default | 2 x 1 | 156 | 955 |
| the same as 268 MB of int16 | 4,1,8,8 | 2 x 1 | 273 | 552 |
| the same deflated, 537 MB when inflated | 4,1,8,8 | 4 x 4 | 994 | 1,435 |

For a cut much finer than the smoothing is wide, see [census-deep-smoothing](census-deep-smoothing.md).
Times are from a busy shared host.
