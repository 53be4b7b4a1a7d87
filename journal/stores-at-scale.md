# Object stores and 64 separate machines

2027-01-05

## The problem
[Reading](reading-objects.md) and [writing](output-in-buckets.md) had only been tried on one host, where the server is never the slower side. We wanted 200 GB read through a silent death, and a CSV of 5.7 GB
written, each in 1.25 times what plain requests take on the same machines.

The machines are virtual, with one core each, and their traffic goes through tunnels that use that core. The servers are such machines too, and run versitygw. One sends about 170 MB/s and takes about 100,
so **these figures say how well a slow store is kept busy, and little about a fast one.** [The scripts](../bench/scale/README.md#from-and-to-object-stores) and the raw figures of
[the jobs](../bench/figures/stores-at-scale.csv) and [the floors](../bench/figures/stores-at-scale-floors.csv) are kept.

## What a busy server showed
With 63 workers sending ranges of 8 MB to one server, the job **failed**, with a damaged piece. The writer's check caught it, so nothing wrong was published. There were two causes.

- Each worker took its own upload for a straggler, and began it again. Repeats were limited to one request in ten, but a process starts with leave for four, and it sends only about four ranges in a window. The server
  received 6.7 GB for a file of 3.9 GB. The rule had been made for reads, which go on where they stopped. Now an upload pays for a repeat by its size, so a large one is begun again only after it has been silent for 10 s or more.
- versitygw stores as much of a broken upload as it has got, unless it is given a hash, and we signed only bodies of up to 1 MB. So the half that was given up could land on top of its repeat. Larger uploads now carry their MD5.

With the first version of these the same job ended well, and sent 1.14 times its file. On 64 machines the server received 1.05 to 1.07 times the file, and 1.03 times in a plain upload.

## Reading
The ocean has 203 GB of cells, in 128 files of 96 GB in all on 7 servers. The runs are of 9d6d216d, and one machine falls silent in each. All three catalogs have the digest of the same ocean made up in memory.

| | seconds | over the floor; 1.25 was wanted |
| --- | --- | --- |
| plain downloading and inflating, on the slowest machine (one run) | 79.9 | |
| the census, with a death after 10 s; 30 s; 60 s | 104.8; 106.0; 102.4 | 1.31; **1.33**; 1.28 |
| 7 machines and one server, with 22 GB and a death after 15 s (one run, 43a001d1) | 71.4 against 66.5 | 1.07 |

**The target is missed.** In the run that we looked into, the servers sent only 5% more than for the floor, which includes what the dead machine had read. But they were idle for 9 to 31 s each, mostly towards the end. Only 59 of
the survivors had blocks, so some snapshots were cut among many machines. The slowest block ended the first of the 23 levels after 43 s, and was only halfway after 95 s.

We take the cause to be this, but have not shown it: a server shares itself among requests, whether a block waits for one or it is read far ahead, and the machines that share a cut snapshot go at the pace of the slowest.
What they have left at the end is then limited by their own cores. The next things to try are to read less far ahead while a block is waiting, and to reserve no machines in a job whose limit is the store.

## Writing
The load has only the ocean's surface, so that the analysis takes about 5 s of each core and hides nothing. Its 3,700 snapshots make a CSV of 5.82 GB, whose hashes at the server were the same in all runs, and on 7 machines.

| seconds, at 9d6d216d | from the launch | from the last row |
| --- | --- | --- |
| a plain multipart upload of 5.70 GB by all 64 (one run), of which 7.5 s are the server's joining | 63.2 | |
| the CSV | 94.7; **105.9**; 91.4 | 12.8; **14.5**; 13.2 |
| the same catalog as Zarr, of 1.47 GB (one run) | 64.4 | 14.1 |

After the analysis, which is how the target was put, the CSV needs 0.23 times the plain upload. That flatters it, since the blocks wait for their uploads and the analysis ends that much later. **The whole job takes
1.45 to 1.68 times the plain upload, which misses 1.25.** The server was idle for only 5 s, so the rest is its own work: it copies and hashes every range a second time, which is what
[the exact fence](output-in-buckets.md#a-single-csv-from-all-machines) costs. A large store spreads such copies over many servers. Uploading straight into one shared upload would spare them, and is still not built.

Under the Zarr catalog the server was idle for 26 s. We do not know why.

We later made the same catalog on one host, both in a bucket and in a folder. The object had the hash and size of those from 64 machines, and the bytes of the file.

## After the last row of a Zarr store
Its chunks are copied to their keys only then, and their pieces deleted. That was done 32 at a time, and is now done 128 at a time. With 100 ms for each request and 1,553 objects, on one busy host, the time from the last row
to the store fell from 14.4 to 7.1 s, and to the exit from 19.1 to 9.2 s ([the worst of three](../bench/figures/stores-at-scale-copies.csv)).

Copying chunks to their keys while the job runs would hide all of it. We did not, since a writer that had stalled could then put a chunk that a recovery has taken back into the published store.

The writer reads no finished chunk back from a bucket, as the store's own hashes check them, unless the store encrypts with keys of its own. In a shared folder [it still reads each one](staged-pieces.md#what-it-costs).
Trusting a file's size and time in place of that would be quick, but would pass a chunk that the storage had damaged.

## Seen and left
A job whose windows have fewer rows than a Zarr chunk leaves every chunk to the writer, and its blocks wait for a request in each window. With 100 ms for each request, such a census on two machines took about 100 s.
