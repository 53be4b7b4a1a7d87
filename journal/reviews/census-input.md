# Review: the census's input

2027-01-04. Reading has since moved into the library: see [datasets](../datasets.md) and [chunk-cache](../chunk-cache.md).

For speed, the census read uncompressed and deflated NetCDF with code of its own, and that code had met few kinds of file. For any
file, the census must either give the same catalog as `reference/census.py`, or refuse the file. This page records three reviews
of that, and the changes in speed that came out of them.

## Random files against the reference
A reviewer compared the definition with the code, and ran about 470 random cases against the reference. Each case had one to three
files, in five formats. Each of u and v had its own type, byte order, chunks, filters (deflate, shuffle, szip and checksums), fill
value, `missing_value` and packing. The cases also had HDF5 user blocks, partly written variables, packed and integer coordinates,
poles, and extreme options. zstd was not tried, because we lacked its plug-in. Seven cases differed from the reference, all of
them with a partly written variable and unlimited axes.

| what was found | now |
| --- | --- |
| NetCDF 4.9.0 misreads a variable that is shorter than its axes, if an inner axis is unlimited. | Such a file is refused. A variable that only lacks its last records is left to the library. |
| With fill turned off, a chunk that was never written kept the cells of the chunk that had been read before it. | Such a chunk is land. (The reference reads stale memory there.) |
| An area outside the range of float32 became 0 or infinite. | It travels as a double, which adds 4 bytes to a row. |
| A regional grid that was stored as (longitude, latitude) was read as if its axes were in the usual order. | It is refused, if the units of both axes show the mistake. |

Two things were left as they were. A longitude that jumps at the date line is refused, because it neither rises nor falls
throughout. And a `missing_value` that an integer type cannot hold, such as NaN or 1e20, marks no cell. In the reference that cast
is undefined, and turning some valid number into land would be the worse mistake.

## A second reading, of the kernels
Another reviewer compared `analysis/` with the definition, and aimed 900 random cases at it. They had rows of 2 to 2,300 cells,
uneven periodic grids, poles, up to 68 passes of smoothing, blocks of one cell, and speeds from 1e-44 to infinity. The reference's
check passed 899 of them. In the other it stopped at a `min_w` of minus infinity, which both catalogs had and which it cannot
compare. It also passed one snapshot of the full size, 42 x 2400 x 3600, with 34,541 eddies. That snapshot gave the same rows when
it was the last of 13, where the ids exceed 2^32.

The wrong catalogs came from the command line instead. CLI11 read `--smooth 010` as 8, and it read an empty `--smooth` or
`--sigma`, such as a script's unset variable gives, as 0. Every command now reads its numbers through `apps/arguments/`.

## A trial from outside
A reviewer who had not read the code ran about 2,300 more random cases against the reference. They had files as above, blocks as
small as one cell, and 1 to 5 machines, and in two cases of five a machine was killed or stopped. No catalog was wrong. Fifteen
differed from the reference, each with an int64 variable and NetCDF's default fill value. The reference rounds that value through
float64 and then fails to recognize it, whereas we follow the definition. With that one line of the reference fixed, they agreed.
Of 41 odd files that were made by hand, two kinds gave a catalog that they should not have given:

| what was found | now |
| --- | --- |
| A tripolar or rotated grid whose 1-D axes are only nominal degrees, as MOM writes them. | It is refused, if the `coordinates` of u name a 2-D latitude that varies along the first or the last row. |
| Axes in the order (depth, time, y, x). | It is refused, if only the second axis says that it is time. |

If the file has no such latitude, a curvilinear grid is still taken to be rectilinear. Only the first file is checked, and the
others must have the same 1-D axes. At first we checked each file. Opening 256 files with a deflated latitude of 2400 × 3600 then
took 4.0 s, against 0.12 s without such a latitude and 0.16 s now (on a busy host). Such grids are
[now read, and no longer refused](../model-grids.md).

## Speed
### Many daily files
We ran 200 copies of one day of satellite data (deflated int32, default options, on a busy shared host). Inflating took 29% of the
processor time, and no other function took over 7%. What stood out was a serial step: the launcher opened every file in turn
before any worker began. HDF5 allows no threads, so the files are now divided among up to 16 child processes. If one child fails,
the launcher opens its files again itself, so that the error is always about the first bad file. Buffers for chunks are also no
longer zeroed, which had taken 4%.

| three runs each, seconds | before | after |
| --- | --- | --- |
| inspecting | 0.32, 0.30, 0.41 | 0.09, 0.09, 0.08 |
| the whole job, 8 workers | 2.56, 2.79, 2.67 | 2.32, 2.39, 2.14 |

### The schedule of the catalog's merge
At that time the catalog was joined by a merge. `auto` chooses a merge's schedule from a sample of its values. But only one block
of each snapshot, its collector, holds any rows, so the sample saw values of one byte. Giving the census a fixed schedule would
have thrown away what we measure of the network. So a hint, `MergeHints::list_bytes`, replaced the sample with a guess of one byte
for every 32 cells, and the cost model still chose. Between local machines it picked one level or two, depending on its timing of
the network. We did not time it over a real network. The hint was removed once the catalog was [gathered](../gather.md), since
nothing else used it.

### Files like a model's output
We made seven files, all shuffled and deflated, with fill values on land, noise, and a sea that shrinks with depth. Each ran with
the default decomposition and with one that splits the file's chunks, undisturbed and with a machine stopped or killed. All the
catalogs of a file were the same to the byte, and the reference agreed with them. These are single runs of b8d941b on 4 machines
of 4 workers, on a busy shared host:

| cells | type | chunks | default blocks, s | processor, s | other `--blocks` | s | processor, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 x 10 x 1200 x 1800 | float | 1,5,300,450 | 0.61 | 2.7 | 6,1,8,8 | 0.56 | 2.6 |
| 1 x 24 x 2041 x 4320 | packed short | 1,7,341,720 | 0.63 | 2.9 | 1,1,8,8 | 0.77 | 4.3 |
| 4320 x 8640, very noisy | float | the library's | 0.56 | 1.3 | 1,1,8,8 | 0.86 | 3.6 |
| 128 x 720 x 1440 | packed int | 64,144,288 | 0.66 | 2.8 | 16,1,4,4 | 1.15 | 10.0 |
| 4 x 12 x 1200 x 1800 | float | a slice | 0.41 | 2.7 | 4,1,8,8 | 0.82 | 7.2 |
| the same | packed short | 1,1,30,40 | 0.36 | 2.3 | 4,1,8,8 | 0.42 | 2.8 |
| 2 x 16 x 1200 x 1800 | float | a snapshot | 1.42 | 2.2 | 2,1,8,8 | 1.28 | 12.6 |

What we could fix was the uneven load: see [census-death](../census-death.md). These costs remained:

- **Inflating is 40%** of the processor time. ISA-L 2.30 was 15 to 23% slower than libdeflate on six files, including the real one.
- **Undoing HDF5's shuffle filter is 6 to 12%.** We blamed the cells that are left over at the ends of short rows, but using whole
  vectors for them gained nothing. The loop is waiting for its writes to memory.
- **If blocks split large chunks,** several workers inflate the same chunk. Sending the cells instead would be slower on a real
  network. In the last row this also took 3.7 GB of memory for 0.55 GB of input.
- **A cold page cache** costs as long as the disk takes. The benchmark's standard input took 2.6 s against 0.6 s, at about 2 GB/s.
- **One snapshot with 2.8 million eddies** (the noisy file, not smoothed) took 3.3 s, of which 1.5 s went to the one block that joins a snapshot's eddies.

### Chunks that one worker inflated twice
A worker used to fetch as many blocks together as one chunk is long, and the placement gave out stripes of that many blocks,
round-robin. That suits blocks that line up with the chunks, but the NetCDF library's default chunks (342 x 683, say) line up with
no decomposition. Also, stripes began at a machine's first block while fetches began at block 0, so on three machines most stripes
held parts of two snapshots.

Now a fetch goes on to the next boundary between blocks that is also a boundary between chunks, or for 8 chunks, and each worker
gets a single range of blocks. We counted on two workers, with the standard input in chunks of 1,3,342,683 and
`--blocks 16,1,8,8`. Each chunk was inflated 1.77 times before, and once now.

The table has medians of three alternating runs on a **busy shared host**, whose wall times mean little, for 8 x 8 x 1024 x 2048
cells and `--smooth 8`. Memory is the peak of the sum of resident sizes. Each file's catalogs were the same to the byte.

| chunks | `--blocks` | machines x workers | before: s, processor s, MB | now |
| --- | --- | --- | --- | --- |
| 1,3,342,683 | 8,1,8,8 | 4 x 2 | 1.28, 5.7, 1,066 | 1.00, 3.7, 1,476 |
| the same | the same | 1 x 2 | 2.74, 4.3, 414 | 1.88, 3.1, 550 |
| the same | default | 4 x 2 | 1.05, 3.2, 832 | 1.18, 3.3, 830 |
| the same | 1,1,8,8 | 1 x 8 | 2.61, 7.6, 1,597 | 2.55, 7.3, 1,594 |
| a slice, packed | 8,1,8,8 | 3 x 2 | 1.35, 2.8, 648 | 1.27, 2.5, 701 |
| the same | the same | 4 x 2 | 0.97, 2.3, 864 | 0.97, 2.2, 864 |

The price is memory, because more is fetched at once, although never more than a worker's own share of the input. At first the
workers' single ranges had equal numbers of blocks. That ignored the land, and it gave a job's 9 blocks to only 5 of 8 workers.
The ranges are now sized by weight, and we did not measure the table again.

**We left the case of the fourth row alone,** in which several workers need the same chunk. With one chunk for each snapshot and
`--blocks 1,8,3,7`, all 8 workers inflate everything, which takes 17.9 processor seconds against 4.4 with the default
decomposition. We built neither of the two cures. Sending the cells is slower than inflating them on a real network, and would put
the input into the replay logs. A cache that a machine's workers share needs shared memory and a way to wait inside a callback,
which the public API did not have. The default decomposition splits no chunk. (Both cures
[have since been built](../chunk-cache.md).)
