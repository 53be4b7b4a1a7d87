# References: kerchunk, VirtualiZarr and Icechunk

2027-01-09

## The problem

Archives of old NetCDF files are often published as references: a Zarr store whose chunks are byte ranges of those files. The command refused them as "not NetCDF",
a Dataset of them [failed](bugs/datasets-of-kerchunk-fail.md), and so did [VirtualiZarr's stores](bugs/stores-of-virtualizarr-fail.md). A mean of an Icechunk store took three times as long as Dask's.

## The design

References are one more way to find a chunk (`ReferencedChunks`), beside HDF5's trees and Zarr's keys. Their metadata goes through our reader of Zarr, and everything above `StoredArray` is unchanged.

**Each file is pinned as the references are opened**, by a `stat`, a listing or a `HEAD`. That also gives its size, so a missing or short file is found before any cell is read. It makes only its own array unreadable.
The files and the references are then input like any other, so a resume compares them. Nothing in the format says which version of a file the references were made from. One that was replaced before the opening is noticed only if it is too short or does not decode.

**A missing file of Parquet is an error.** Kerchunk writes none for a record without chunks, and fsspec takes its absence for the fill value. But 10,000 absent chunks in a row are far more likely a broken copy. The remedy for the rare sparse array is JSON. A scalar may have no file.

**Keys.** A reference is only a URL to the client of objects, which signs an `s3://` path for the configured endpoint and nothing else. A signed URL within a file of references is refused, since the index that holds it is shared through the ledger.

| for a Dataset | |
| --- | --- |
| leave it to fsspec, in a fresh interpreter for each worker | The smallest fix. But nothing is pinned, and a lost file of Parquet becomes fill. It remains for files that the engine cannot reach, such as those in a zip |
| give the engine the path of the references | A dictionary has no path, and the file may have changed since xarray read it |
| **give the engine what fsspec holds in memory** | It is exactly what xarray would read. Each URL is translated with the settings of the file system that would have read it. VirtualiZarr's manifests fit as they are |

A callback that reads such an array by itself gets a copy which has read the references again. So each of those reads compares a digest of them with the script's.

**Icechunk 1 does not tell where a chunk is**, but its format is published. So we read the snapshot and the manifests, which are FlatBuffers, and turn them into the same references.
Only the session's pickle tells where the repository is. Whatever is not recognised there is left to Icechunk, and so are virtual chunks, which have their own rules of access. So are arrays of very many chunks, since each is an object that would be pinned.
Version 2 of the format has the same fields, but has not been tried.

**Parquet.** [Our reader learned the other encodings](bugs/parquet-of-other-programs-is-refused.md). Arrow would be a large dependency for that. Snappy's decoder takes 25 lines, so we wrote that too.

## Figures

From [bench/references.py](../bench/references.py), on four cores of a machine that was very busy. They are medians of three alternating runs, with the worst in brackets; those of opening are medians of five.

| census of 4,000 deflated files of 64 x 128 cells | the files | JSON | Parquet |
| --- | --- | --- | --- |
| on disk | 3.31 s (4.04) | 1.03 s (1.04) | 1.00 s (1.13) |
| through a death | 4.29 s (4.58) | 1.17 s (1.26) | 1.10 s (1.29) |
| in a store with 30 to 100 ms of latency | 8.34 s (9.27) | 7.53 s (10.13) | |

In the store the two are level within the noise. We have not looked for the limit there.

| opening, with 100 references to each file | 200,000 | 2,000,000 |
| --- | --- | --- |
| JSON | 0.35 s, 76 MB | 3.48 s, 306 MB |
| Parquet | 0.07 s, 76 MB | 0.51 s, 192 MB |

The memory is the peak of the largest process, of which the interpreter alone has most of 76 MB. We first subtracted the interpreter's peak, which gave 20 MB and 399 MB for JSON, or twenty times as much.
That difference is too small for few references, since the child that parses them does not count the pages of files that its parent has touched. It did show a second copy of the text, which is gone.

| mean of 1.5 GB in Icechunk | Blockwork | Dask |
| --- | --- | --- |
| through Icechunk, in an interpreter for each worker (single runs) | 10.2 s | 3.4 s |
| by the engine | 4.24 s (4.32) | 4.18 s (4.57) |
| and comparing only the files that a read has touched | 1.57 s (1.70) | 3.66 s (3.69) |

## Wrong guesses

- We took the second row for the cost of decoding, until the same chunks in plain Zarr took half the time. A read from Python compares its input afterwards, also in a worker, and that looked at all 365 files each time: 533,644 calls of `statx`.
- We expected an array of Zarr directly beneath a Dataset of kerchunk. There is a graph of Dask in between, even with `chunks=None`.
