# Reading NetCDF and Zarr in the library

2027-01-05

> **Replaced in part.** We now [read HDF5's newer indexes of chunks ourselves](input-deadline.md#hdf5-110s-indexes), and files are [compared before they are joined](joining-files.md).

## The problem

The census had a fast reader of its own, but an analyst's job had none of it, it knew no Zarr, and it left zstd to an HDF5 plug-in.
Its workers called the HDF5 library, which allows no threads, so nothing could read ahead. Every worker opened each file through the
NetCDF library and again through HDF5. The [chunk cache](chunk-cache.md) needed the opposite: a chunk as a range of bytes and a pure function that decodes it.

All figures here are processor seconds on one thread of a busy shared host (load 45 to 65), as the least and the greatest of three runs.
[`chunk_bench.cpp`](../bench/input/chunk_bench.cpp) made them at 5f0c430, and [`chunk-decoding.csv`](../bench/figures/chunk-decoding.csv) has every run. The field is `u` of
`blockwork synth 2,8,2400,3600`, 553 MB, shuffled and deflated at level 1.

## Finding a chunk of a NetCDF-4 file

| chunks in the variable | ask HDF5 1.10 for each | **walk the file's B-tree** |
| --- | --- | --- |
| 72 | 0.0001 | 0.0001 |
| 5,184 | 0.158 to 0.161 | 0.0018 to 0.0023 |
| 11,520 | 0.82 to 0.87 | 0.0042 to 0.0043 |

HDF5 visits all chunks to find one, so its time grows with their square. Later versions can list them in one pass, but Debian 12's cannot.
There is a second reason not to list them at all. With NetCDF's default chunks, the 3 TB input has about half a million of them, and smaller chunks make
millions. A list would grow with the input on every machine, for variables that the job may never read.

So inspection keeps only the address of the tree's root, and whoever reads a chunk walks the tree with `pread` and remembers at most 1,024 nodes (d4f2139).
This is about 150 lines of our own parsing, which have a fuzz target. The NetCDF library writes only this kind of index. For the newer kinds, which
`h5py` writes with `libver="latest"`, we do ask HDF5, once, and keep the list. Zarr's shard indexes are read lazily in the same way as the tree.

## Inflating

| chunks | **libdeflate 1.14** | ISA-L 2.30 | libdeflate, and then unshuffling |
| --- | --- | --- | --- |
| a slice, 35 MB | 0.90 to 0.91 | 1.17 to 1.20 | 0.98 to 1.03 |
| NetCDF's default, 7.7 MB | 0.84 to 0.87 | 1.08 to 1.13 | 0.88 to 0.94 |
| 107 kB | 0.85 to 0.85 | 1.08 to 1.12 | 0.87 to 0.88 |
| a slice, packed as int16 (276 MB) | 0.36 to 0.37 | 0.44 to 0.46 | 0.39 to 0.43 |
| a day of satellite currents, int32, level 4 (4 MB) | 0.0037 to 0.0040 | 0.0050 to 0.0051 | 0.0052 to 0.0053 |

ISA-L took a fifth to a third longer on every input, so libdeflate stays. ISA-L is still linked, for its CRC-32C.
Unshuffling is a plain loop that the compiler vectorizes. It adds about 4% where a chunk fits in the processor's cache, and 14% where it does not.

## The rest of the design, which was decided by argument

- **One kind of storage.** Every variable is a regular grid of chunks. Uncompressed ones are divided into bands of whole rows of
  up to 2 MB, so the cache has one case.
- **A `Variable` is only a map** from its cells to those of stored arrays, so joining, slicing and adding axes copy nothing, and
  each file keeps its own packing.
- **Headers are read in child processes, always.** HDF5 may crash on a damaged file, and a crash there becomes one line that names the file.
- **The classic header is parsed by us alone.** We already walked it for the offsets, which the library does not give, and now keep its attributes too.
- **1-D coordinates come with the header**, and equal ones are kept once, so that comparing the grids of a thousand files opens none of them again.

## Wrong guesses

- We expected ISA-L to be the faster, from its reputation.
- A Zarr array's identity in the caches was first its path and the stamp of its metadata. A notebook that wrote new chunks and opened the store again
  could then be given the old ones. Each opening now has its own identity.
- Sampling 128 rows to weigh the blocks would have read a 2 MB band for each row. `Variable::sample` reads just the row.
- Four fuzz targets (the classic header, HDF5's index, Zarr with its shards, and the codecs) ran for 500 s each under the sanitizers and found nothing.
  That is 2.6 million, 333,000, 229,000 and 8.4 million inputs; the middle two are slow, and deserve longer. The codecs' own libraries are not instrumented.
