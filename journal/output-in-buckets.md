# Writing to an object store

2027-01-05

## The problem
An object store has no rename and no link, and each request takes tens of milliseconds. The promises were to stay as they are for a folder: the output is complete or cannot be
opened, a writer that has stalled spoils nothing, and every machine sends its own share. This is the second kind of [staging area](staged-pieces.md), so the log, the receipts and the removal of garbage are shared.

## A single CSV from all machines
The store joins a file from parts of at least 5 MB, and a block of the full size prints 90 KB. A Zarr table has the same problem with its chunks, so the CSV uses its code:
a scan numbers the *bytes* of the text, and a redistribution brings each range of 8 MB to one block. Only the ranges at the ends of a step are left to the writer.

| where a block puts its range | verdict |
| --- | --- |
| Straight into one multipart upload that all machines share | Not built. It would spare the store one copy. But the upload must then outlive every attempt, so aborting it cannot be the fence, and an evicted worker can overwrite a part. If its callback is not deterministic, the job is then lost. |
| **As an object with a name of its own, which the writer has the store copy into its attempt's upload** | Chosen. Each attempt has its own upload, and aborting that is an exact fence. The copies follow while the job runs. |

The checksum of a staged part is its MD5 here, since that is what the reply to a copy gives. So the writer checks each part without downloading it. If the reply differs, as it does
on a store that encrypts with its own keys, the writer reads the part and checks it itself.

A store joins at most 10,000 parts, so ranges of 8 MB limited a CSV to 83 GB, and the job found that out only at its end. The length of the file is not known while the first ranges are cut. They now double
after each thousand, which reaches the store's own limit of 5 TiB. Joining groups of ranges first would have kept them small, at the price of one more copy.

The lease of the writer lapses if it gets no further for 10 s, and a store may take longer than that to join gigabytes. A proxy that held that one request for 14 s made the two holders take the role
from each other, and the file was joined three times. The wait now counts as progress, for one second with each part.

## A Zarr store
The chunks are copied to their keys only once the job is done, then each array's metadata, and the root's last. One listing checks all the staged pieces before anything is touched.

The first design refused a prefix that was not empty. But a resume of a finished job, and a machine that starts late, find the job's own store there, and analysts run a job twice. So an earlier output
is replaced, and the difficulty is that a delete cannot be fenced: a writer that stalled just before deleting the old `zarr.json` would wake and delete the new one. Hence:

- Every object of the store is a copy of one in the staging area, and the writer's own files are staged inside its attempt. Fencing deletes those, so a late copy of metadata fails.
- The old metadata is not deleted, but overwritten, by such a copy, with a text that is no JSON. Only keys that the new store lacks are deleted.
- An object made with `If-None-Match` keeps two different jobs from publishing at once, and marks a half-published store as a job's.

**What remains:** a writer that stalls between its check and a batch of 32 deletes, until a *later job* has written those very keys, deletes them. Conditional deletes would close that, but few stores have them.
Leaving uploads to the final keys pending, as Hadoop's S3A committers do, would spare the copies. It was not built or measured, and would matter for fields of terabytes.

## NetCDF
HDF5 needs a file, so one machine builds it on its own disk and sends it at the end. A launcher that is killed leaves that file under `$TMPDIR`.

## Figures
There is only one rough run, of 4 million rows from 8 machines on a busy host (`bench/output.py`). The CSV was complete 1.9 s later than the analysis of a run into a folder had ended, and a plain upload of as many bytes took 1.1 s.
So the target of 1.25 times a plain upload is probably missed, as one would expect while the server copies every part once more.

[A later page](stores-at-scale.md) has the figures of separate machines. Nothing here has run against AWS or Google.
