# Long records, Parquet and the new kernels

2027-01-08

An independent check, by a model that wrote none of the code, read and tried 0763365c. After its fixes it repeated the trials marked with a star on 24a5af6f.

**It found two quiet wrong answers, one false refusal and one weakened promise. All four are fixed.** Both wrong answers came from reading the code, and none from the random trials.

## What the documents promise

1. A long record gives the answer, or the refusal, that all of its headers give ([datasets.md](../../docs/datasets.md#thousands-of-files)).
2. Input that changes ends the job, and the earlier output stays. If it keeps its size and time, a census on one host computes everything again.
3. An output is complete or absent, has each row once, and replaces only a job's own. A damaged piece is never published ([promises](../../docs/promise-list.md) 75 to 82).
4. pyarrow, DuckDB and Polars get a Parquet table's values, and can trust its statistics ([parquet.md](../../docs/parquet.md)).
5. A catalog is that of the release, 7dd1fa42, but for what the changelog lists.

## What was found

| finding | fix | test |
| --- | --- | --- |
| **Wrong answer.** A link is turned to other files of the same sizes and times, so the census computes again from those. The link is turned back, and the job is resumed. Its fingerprint is still that of the first files, so it delivers the second files' catalog, with status 0 | The record says which input the second plan has read. A resume that finds another computes again, unless it has `--unchanged` | `test_a_resume_never_joins_two_versions_that_have_one_size_and_time` |
| **Wrong answer.** A `datetime64[ns]` column that was given a list of pandas' Timestamps lost their nanoseconds. A `NaT` in such a list raised a TypeError | Each date is converted in its own unit, and compared | `test_a_list_of_timestamps_keeps_its_nanoseconds` |
| A file without records, outside the sample, ended every attempt with "an input file has changed", since the second plan had one file fewer. The release takes such a record | The second plan may read fewer files | the surprise "no records" in `test_long_records.py` |
| A staged chunk of Zarr was no longer read by the writer, so damage that kept its size and time was published. The release finds such damage if it comes before the chunk is linked | The writer reads each chunk again, and its maker does not | `ADamagedOrMissingPieceIsNeverPublished` has a fourth harm |

For the last there were three ways. A time of change in the receipt would not show what a disk or a file server does by itself. Having other workers read the chunks would spread the cost, but needs a protocol.
Having the writer read them, as the job runs, [costs it](../writing-in-parallel.md#who-reads-a-file-back) 0.12 s of a processor for 512 MB, and all of the bytes on its link. We chose that, since robustness comes first. So **one machine again reads all of a Zarr store in a shared folder.**
Parquet keeps the narrower promise, which the list now states. It is new, it is the format for tables that no one machine should read, and its pages carry checksums.

## What ran

The changelog changes some results of the release on purpose. Where a trial differed from the release, it was compared with the last build before this work. That build is also the reference on 24a5af6f, but for changed input.

| trials | number | outcome |
| --- | --- | --- |
| \* One of 72 files differs in one of 56 ways: length, date, calendar, epoch, packing, fill, range, units, mask, grid, order of axes, chunks or type. Four kinds of record, on a disk, and samples of them in S3 and over HTTP | 275 | 255 gave the release's bytes or its refusal, 17 those of the build before, and 3 met the false refusal. All agree on 24a5af6f |
| Random records with several snapshots in a file, gaps, epochs, u and v apart, labels, and deaths | 70 | The same catalogs, labels and refusals as the build before |
| \* A file of 200 is rewritten, with or without its old time, replaced or given a chmod, at a random moment. On a disk and in a faulty S3, on one host and on three nodes, with deaths and resumes, to all four formats, over an earlier output | 140, and 30 on 24a5af6f | Each gave the release's catalog of the files as they then were, or status 2 with the earlier output kept |
| A catalog of 18 MB as CSV, in all formats, replaces an earlier output in a folder or a faulty bucket. That was the release's, but for Parquet. A machine is to die, then all are killed, and the job is resumed | 48, of which 33 were killed before their end | The earlier output or the whole new one, and the right one after the resume |
| Filters that are pushed down to Parquet, on every type, with NaN, both zeros, infinities, nulls and text that is not ASCII | 356 for each of three readers | As on the same table in memory |
| \* Small odd files: seams, staggering, tiny blocks, byte orders, packings, lost land, all codecs and flipped bits | 400, and 500 on 24a5af6f | 355 gave the release's bytes or refusal. The other 45 have repeated columns or NetCDF's default fill in Zarr, and agree with the build before. All agree on 24a5af6f |
| \* Chunks of megabytes in zstd, LZ4, deflate and Blosc, some with a flipped bit | 50 | As the release |
| Zarr's filters, against what xarray reads | 58 | 46 agree, and 12 with big-endian numbers are refused |

A wrong guess cost some minutes: forty catalogs differed in their eighth digit, but only because the two builds had been given different blocks.

Redirects, cookies and the parsing of patterns and `@FILE` were read, and got no trials of their own. Nor did stalled writers, beyond the tests that exist.

## Lesser finds, left open

- A Zarr filter with big-endian numbers is refused as an "unknown codec", although the codec is known.
- A census that starts again with all headers has already printed the warnings of its first plan, which may count the gaps wrongly.
- Once a census has computed again because its input was touched, a resume needs `--unchanged`, even if nothing has happened since.
