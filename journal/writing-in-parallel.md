# Publishing without reading the rows

2027-01-08

## The problem
Where all machines reach the destination, workers already stored their own pieces. But the writer still read every chunk of a Zarr store, and a NetCDF file twice.
A job that slides has no scan for offsets either, so all of its CSV or [Parquet](parquet.md) would have reached a bucket through one machine.

All figures are from four cores of a very busy host. The machines, the disk and the object store (versitygw) shared them, so the processor times say more than the others.

## Joining pieces in a bucket
[Other machines now do this](parts-by-errand.md), since a store of several servers was slow at it too.

Each part of an upload but the last needs 5 MiB. A snapshot's rows are 1.1 MB of Parquet, or 4.4 MB of CSV.

| option | verdict |
| --- | --- |
| Each piece is padded to 5 MiB | Parquet allows gaps, but the file would be five times as large. |
| Workers pass their pieces to each other until they have 5 MiB | That is the wait for offsets again. |
| Many objects under a prefix | Each byte would be copied only once. But a reader of a half-published table gets some of its rows and no error, and the earlier table could not stay whole meanwhile. |
| The writer fetches the pieces and sends the parts | It is built, as the fallback. |
| **The store adds the pieces one at a time to 5 MiB of padding, and then copies the range without it** | Chosen. The ranges have 8 MiB, as before, so the seal and the fence are unchanged. |

| 256 snapshots; one run of each | the writer is busy, s | its memory, MB | launch to table, s | after the last row, s |
| --- | --- | --- | --- | --- |
| Parquet, 275 MB, through the writer | 2.02 | 366 | 3.3 | 0.5 |
| **joined by the store** | 0.78 | 105 | 5.3 | 1.8 |
| CSV with all digits, 1,468 MB, through the writer | 12.1 | 388 | 14.9 | 4.2 |
| **joined by the store** | 1.65 | 105 | 17.9 | 3.6 |

**On one host the choice loses,** since the store copies about nine times a Parquet file's bytes on the same cores. We keep it because the writer's 7 s for a GB stays on one machine however many there are, and a store's copying does not.
That has not been measured on a store of several servers. With more than 16 pieces in a range the copying would grow further, so those ranges pass through the writer, as does the last one.

## Who reads a file back
A worker now reads back each file that will become a part of the output, past its page cache, and gives it a time in the past that the receipt records. The writer reads only a file that has another size or time.
So damage that comes later and leaves both as they were is no longer found before publishing. The seal still has the maker's checksum, so the output then counts as edited.

[An independent check](reviews/long-records-parquet-and-kernels.md) took this back for Zarr, whose promise had been released. It now holds only for Parquet, and Zarr costs what the column "before" says.

For NetCDF, our own reader of HDF5's index gives the chunks' addresses. One pass then checks the chunks and gives the checksum for the seal. A variable with more than four axes is still read twice.

| 512 MB, without a job; three runs by turns | before | now |
| --- | --- | --- |
| Zarr: what the writer reads | 512 MB | under 1 MB |
| its processor seconds, with the files in its page cache | 0.13, 0.12, 0.12 | 0.05, 0.07, 0.07 |
| the seconds in which one worker makes and stages all chunks | 4.25, 3.34, 3.37 | 4.57, 4.38, 4.29 |
| NetCDF: what the writer reads back | 1,024 MB | 512 MB |
| its processor seconds for that | 0.18, 0.14, 0.18 | 0.08, 0.07, 0.08 |

## Each format and destination
This is `bench/tables.py`: a job that slides gives 8 million rows on four machines, and does nothing else. [The raw figures](../bench/tables_timings.csv) are kept.
Every window has the same values, which flatters the size of Zarr, whose chunks span four of them.

| seconds: median (worst) of three | launch to table | after the last row | the storage alone | the writer is busy |
| --- | --- | --- | --- | --- |
| **local machines:** Parquet, 275 MB | 2.1 (2.2) | 0.39 (0.44) | 0.71 | 0.56 |
| CSV, 1,468 MB | 4.2 (5.2) | 0.98 (1.46) | 1.91 | 2.03 |
| NetCDF, 941 MB | 2.8 (3.0) | 0.95 (1.08) | 0.38 | 1.54 |
| Zarr, 73 MB | 2.7 (2.8) | 0.64 (0.76) | 0.03 | 2.27 |
| **a shared folder:** Parquet | 2.3 (2.4) | 0.05 (0.07) | 0.65 | 0.15 |
| CSV | 6.1 (7.1) | 0.72 (1.05) | 2.64 | 1.78 |
| NetCDF | 2.6 (3.9) | 0.69 (0.74) | 0.90 | 1.26 |
| Zarr | 3.1 (4.1) | 0.52 (0.84) | 0.03 | 2.08 |
| **a bucket:** Parquet | 6.9 (7.1) | 1.96 (2.53) | 0.69 | 0.82 |
| CSV | 18.0 (19.6) | 4.30 (5.60) | 2.98 | 1.76 |
| NetCDF | 9.9 (11.1) | 6.46 (6.63) | 1.92 | 6.59 |
| Zarr | 6.9 (7.5) | 1.60 (2.55) | 0.29 | 3.73 |
| pyarrow on one thread, to the disk: its encodings; ours | 5.2; 2.1 | | | 5.08; 1.96 |

With eight times the rows, in one run each, the writer of Parquet grew from 72 to 75 MB for a shared folder, and from 81 to 82 MB on local machines. The table followed the last row after 0.18 s and 1.84 s.

## What is missed
- **In a bucket, no table is there within a second of its last row.** An object's seal is in its metadata, which is given as its upload begins, so the store copies all ranges once more at the end.
  Parquet could hold its seal inside the file, and begin at once. That would be a second format of seals to keep for good, and would not help a CSV, so we did not build it.
- **One machine still handles all bytes** of NetCDF, of a CSV in a folder, of a file of over 83 GB in a bucket, and of a sliding job's Zarr table. Zarr's chunks are all of one length, which is more than a window has.
- **The scan stays** for Zarr tables and for a CSV in a bucket, in jobs that do not slide. Without it, the rows of small blocks would pass through the writer, at the 2 to 4 s that the table shows for Zarr. Parquet never takes it.
