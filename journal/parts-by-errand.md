# The fleet makes a file's parts

2027-01-08

## The problem
A snapshot of the 3 TB census is 1.3 MB of Parquet, and a part of an upload needs 5 MiB. [We had the store join such pieces](writing-in-parallel.md), and supposed that a store of several servers would not mind copying nine times their bytes.
It does. Sixteen MinIO servers on one host spent 30 processor seconds on a catalog of 89 MB, which would be 450 for the full size. On separate machines, four small servers took 128 s to publish 631 MB.

## Who joins the pieces
| option | verdict |
| --- | --- |
| The store, in a better order | Wherever two pieces come to touch, a part of 5 MiB must end. So any order copies four times the bytes, and only the requests in series get fewer. |
| The writer | 1.3 GB would enter and leave one core. That is kept for a job on one host, and as the fallback. |
| Workers pass their rows to a neighbor | Rows of attempts that may never count would depend on each other, inside the protocol. |
| **The writer asks other nodes to fetch the pieces and send a part** | Chosen. We call such a request an errand. |

An errand decides nothing, so it is no part of the protocol. Its pieces never change and are checked, so a second or a late run can only give the part the same bytes. An upload that is completed or aborted takes no new part.
That lets the writer ask a second node once the first has taken three times as long as any recent errand, and do the work itself after a failure.

It asks 64 nodes at most, and greets them as the job begins. The holders of stripes come first, since its paths to them are open anyway.

## Where the seal goes
An object's metadata is given as its upload begins. With the seal there, all ranges had to be copied once more at the end, through the one server that the writer talks to.

| place | verdict |
| --- | --- |
| A tag | It needs another right, and can be set only after the file has appeared. |
| A second object | A copy of the file would lose it. |
| **Between the last row group and the footer** | Chosen for Parquet, at the price of [a third format](seal-format.md). It lists the parts' MD5s, so the ETag still confirms it after only the last part has been read. |

A CSV has no such place. Its ranges are made by errands too, and are then copied once.

Since Parquet's upload now begins before its size is known, its parts grow: 5,500 have 8 MiB, and then they double with every 500. That has been tested only with a lower limit on the parts.

## The figures
These are processor seconds of 16 servers on four cores of a busy host, from one run of each. The job is `plain-64-parquet` of [bench/scale](../bench/scale/README.md) on 8 machines, and then `tiny-parquet`.

| store | who joins | the store is busy | MB on the loopback, seams included |
| --- | --- | --- | --- |
| MinIO | the store | 29.7 | 2,437 |
| MinIO | **errands** | 12.7 | 1,285 |
| SeaweedFS | the store | 10.1 | 1,744 |

This is `bench/tables.py parquet:bucket`: 275 MB from four machines to versitygw, all on four cores of a busy host. The first row is from the earlier page, so the two were not timed in turn, and other work lies between them.

| seconds: median (worst) of three | launch to table | after the last row | the writer's launcher is busy |
| --- | --- | --- | --- |
| joined by the store | 6.9 (7.1) | 1.96 (2.53) | 0.82 |
| **by errands** | 3.1 (3.5) | 0.29 (0.29) | 0.19 |

With 40 machines and four MinIO servers on those cores, a catalog of 78 MB came 1.1 s after its last row, in one run.

MinIO spreads each object over all of its servers, so a small request is dear: 6 ms of processor time for a HEAD, 12 for an empty PUT or a listing, 27 for a piece and 71 for a part.
The seven requests with which every machine tried out the bucket came to 46 ms, or 45 s for 980 machines, before the job could begin. So in a large job only the peers now make them. We have not timed that by itself.
The others still ask for the earlier output, which also opens their paths to the store.

We measure with MinIO all the same. With SeaweedFS 4.18, our test of 60 races of conditional writes was only half done after ten minutes, and it logged failed uploads. MinIO gave each race one winner.

## Zarr in a shared folder
The writer read every chunk back before it published a store. That is now an errand too, which only reads. The writer reads a chunk itself if it is small, or if no other machine confirms it. We had no network file system on which to time it.

## What it costs, and what is missed
- The fleet downloads the file once and uploads it twice, where it uploaded it once. A job on one host does all of that itself, so over a narrow link to a distant store it is slower than it was.
- A piece that lies in two parts is fetched whole for each, so that it can be checked.
- With over about 100 machines, each of the 64 handles more than three times the median's bytes of the output. On 1,000 that is 45 MB.
- Parquet's upload is open for as long as the job runs. If another job publishes to the same key meanwhile, that aborts it, and this one may need a resume.
- **A CSV in a shared folder still passes through one machine.** An errand could print at an offset, but a file that a stalled machine has open cannot be fenced. The writer would have to copy the draft whenever an errand stayed unanswered,
  and the reading back would need errands of its own. We did not want to release that without trying it on NFS and Lustre.

## Wrong guesses
- We took an abort to be final. But versitygw revives an upload if a part is still arriving, as a repeated errand's may be. A dead writer's late request then completed a CSV's range, which stayed in the staging area.
  The output itself cannot appear in that way. Its last part comes from the writer alone, which checks afterwards that it has not been fenced.
- We first let pairs of MinIO servers hold each object, which makes small requests cheap. But all parts of one object then go to one pair.
- DuckDB's `printf` did not give the digest of our CSV, since it rounds a tie to even and we round it up.
