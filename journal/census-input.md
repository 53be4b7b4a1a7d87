# What a second reader found in the census's input

**Problem.** The census reads uncompressed and deflated NetCDF with code of its own, for speed, and had met few kinds of
file. It must give the catalog of `reference/census.py` for any file, or refuse it.

## Random files against the reference
A reviewer read the definition against the code, and ran about 470 random cases against the reference:
one to three files of five formats, with u and v each of its own type, byte order, chunks, filters
(deflate, shuffle, szip, checksums), fill, `missing_value` and packing; user blocks; partly written
variables; packed and integer coordinates; poles; and the extreme options. zstd was not tried, for want
of its plug-in. Seven cases differed, all with a partly written variable and unlimited axes.

| found | now |
| --- | --- |
| NetCDF 4.9.0 misreads a variable that stops short of its axes, if an inner one is unlimited | refused; one that is only short of records is left to the library |
| With fill turned off, a chunk that was never written kept the cells of the chunk read before it | it is land (the reference reads stale memory there) |
| An area outside float32's range became 0 or infinite | it travels as a double: 4 more bytes a row |
| A regional grid stored as (longitude, latitude) was taken at its word | refused, if both units say so |

Left as they were: a longitude that jumps at the date line is refused, as it neither rises nor falls.
A `missing_value` that an integer type cannot hold, such as NaN or 1e20, marks nothing. In the
reference that cast is undefined, and making some valid number land would be the worse mistake.

## A second reading, of the kernels
Another reviewer read `analysis/` against the definition, and aimed 900 random cases at it: rows of 2 to 2,300 cells, uneven
periodic grids, poles, up to 68 passes, blocks of one cell, and speeds from 1e-44 to infinity. The reference's check passed 899.
In the other it stopped at a `min_w` of minus infinity, which both catalogs had and which it cannot compare.
It also passed one snapshot of the full size, 42 x 2400 x 3600, with 34,541 eddies. As the last of 13, where ids pass 2^32,
that snapshot gave the same rows.

The wrong catalogs came from the command line instead. CLI11 read `--smooth 010` as 8, and an empty `--smooth` or `--sigma`,
as from a script's unset variable, as 0. Every command now reads its numbers through `apps/arguments/`.

## Many daily files
For 200 copies of a day of satellite data (deflated int32, default options, busy shared host),
inflating is 29% of the processor time, and no other function is over 7%. What stood out was serial:
the launcher opened every file in turn before any worker began. HDF5 allows no threads, so shares of
the files now go to up to 16 child processes. A share that fails is done again in the launcher, so the
complaint is always about the first bad file. Buffers for chunks are also no longer zeroed (4%).

| three runs each, seconds | before | after |
| --- | --- | --- |
| inspecting | 0.32, 0.30, 0.41 | 0.09, 0.09, 0.08 |
| the whole job, 8 workers | 2.56, 2.79, 2.67 | 2.32, 2.39, 2.14 |

## The catalog's schedule
At that time the catalog was joined by a merge; it is now [gathered](gather.md). `auto` chooses a merge's schedule from
a sample of its values. But only one block of each snapshot, its collector, holds rows, so the sample saw values of one
byte. Fixing a schedule in the census would have thrown away what is measured of the network. So
`MergeHints::list_bytes` replaces the sample, with a guess of a byte for 32 cells, and the cost model chooses. Between
stand-ins it picks one level or two, by its timing of the network; we did not time it over a real network.
The hint was removed once the catalog was [gathered](gather.md), since nothing else used it.

## Files like a model's output
We made seven, all shuffled and deflated, with fill on land, noise, and sea that shrinks with depth. Each ran with the
default cut into blocks and with one that splits the file's chunks, undisturbed and through a stop and a kill. All
catalogs of a file were the same to the byte, and the reference agreed with them. Single runs of b8d941b on 4 machines
of 4 workers, on a busy shared host:

| cells | type | chunks | default cut, s | processor, s | other cut | s | processor, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 x 10 x 1200 x 1800 | float | 1,5,300,450 | 0.61 | 2.7 | 6,1,8,8 | 0.56 | 2.6 |
| 1 x 24 x 2041 x 4320 | packed short | 1,7,341,720 | 0.63 | 2.9 | 1,1,8,8 | 0.77 | 4.3 |
| 4320 x 8640, very noisy | float | the library's | 0.56 | 1.3 | 1,1,8,8 | 0.86 | 3.6 |
| 128 x 720 x 1440 | packed int | 64,144,288 | 0.66 | 2.8 | 16,1,4,4 | 1.15 | 10.0 |
| 4 x 12 x 1200 x 1800 | float | a slice | 0.41 | 2.7 | 4,1,8,8 | 0.82 | 7.2 |
| the same | packed short | 1,1,30,40 | 0.36 | 2.3 | 4,1,8,8 | 0.42 | 2.8 |
| 2 x 16 x 1200 x 1800 | float | a snapshot | 1.42 | 2.2 | 2,1,8,8 | 1.28 | 12.6 |

What we could mend was the uneven load: see [census-death](census-death.md). The rest:

- **Inflating is 40%** of the processor time. ISA-L 2.30 was 15 to 23% slower than libdeflate on six files, the real one included.
- **Undoing HDF5's shuffle filter is 6 to 12%.** We blamed the cells left over at the ends of short rows, but using
  whole vectors for them gained nothing: the loop waits for its writes to memory.
- **A cut through large chunks** has several workers inflate the same one. Sending the cells instead would be slower on a real
  network. In the last row that also took 3.7 GB for 0.55 GB of input.
- **A cold cache** costs what the disk takes: 2.6 s for desk size against 0.6, at about 2 GB/s.
- **One snapshot of 2.8 million eddies** (the noisy file, unsmoothed) took 3.3 s, of which 1.5 went to the one block
  that joins a snapshot's eddies.

## A trial from outside
A reviewer who had not read the code ran about 2,300 more random cases against the reference: files as above, cuts down to
one cell, 1 to 5 machines, and in two cases of five a kill or a stop. No catalog was wrong. Fifteen differed, each with an int64
variable and NetCDF's default fill: the reference rounds that fill through float64 and then misses it, while we follow the
definition. With that one line mended they agreed. Of 41 odd files made by hand, two kinds gave a catalog that they should not have:

| found | now |
| --- | --- |
| A tripolar or rotated grid whose 1-D axes are only nominal degrees, as MOM writes them | refused, if u's `coordinates` name a 2-D latitude that varies along the first or last row |
| Axes in the order (depth, time, y, x) | refused, if only the second says that it is time |

Without such a latitude in the file, a curvilinear grid is still taken at its word. Only the first file is asked, and the others must have
its 1-D axes. At first each was: opening 256 files with a deflated latitude of 2400 × 3600 then took 4.0 s, against 0.12 s without one
and 0.16 s now (a busy host). Such grids have since been [read, and no longer refused](model-grids.md).

## Chunks that one worker inflated twice
A worker fetched as many blocks together as one chunk is long, and placement dealt out stripes of that many. That suits a cut that
lines up with the chunks, but the library's default chunks (342 x 683, say) line up with none. Stripes also began at a machine's first
block and fetches at block 0, so on three machines most stripes held parts of two snapshots. Now a fetch goes on to the next cut that
falls between chunks, or for 8 chunks, and each worker gets one run. Counted on two workers at desk size, chunks of 1,3,342,683 with
cut 16,1,8,8 were inflated 1.77 times each, and now once.

Below are medians of three runs in turn, on a **busy shared host** whose wall times mean little, for 8 x 8 x 1024 x 2048 cells and
`--smooth 8`. Memory is the peak sum of resident sizes. Each file's catalogs were the same to the byte.

| chunks | cut | machines x workers | before: s, processor s, MB | now |
| --- | --- | --- | --- | --- |
| 1,3,342,683 | 8,1,8,8 | 4 x 2 | 1.28, 5.7, 1,066 | 1.00, 3.7, 1,476 |
| the same | the same | 1 x 2 | 2.74, 4.3, 414 | 1.88, 3.1, 550 |
| the same | default | 4 x 2 | 1.05, 3.2, 832 | 1.18, 3.3, 830 |
| the same | 1,1,8,8 | 1 x 8 | 2.61, 7.6, 1,597 | 2.55, 7.3, 1,594 |
| a slice, packed | 8,1,8,8 | 3 x 2 | 1.35, 2.8, 648 | 1.27, 2.5, 701 |
| the same | the same | 4 x 2 | 0.97, 2.3, 864 | 0.97, 2.2, 864 |

The price is memory, as more is fetched at once: at most a worker's own share of the input. Those single runs were first cut by count,
which ignored the land and gave 9 blocks to only 5 of 8 workers. They are now cut by weight; the table was not measured again.

**Left alone:** the fourth row, where several workers need the same chunk. With a chunk for each snapshot and cut 1,8,3,7, all 8 workers
inflate everything: 17.9 processor seconds against 4.4 for the default cut. We built neither cure. Sending the cells is slower than
inflating them on a real network, and would put the input into the replay logs. A cache that a machine's workers share needs shared
memory and waiting inside a callback, which the public API does not have. The default cut splits no chunk.
