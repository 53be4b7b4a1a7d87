# Reading from an object store

2027-01-05

> **Replaced in part.** [A later page](fresh-pages.md#a-mean-over-time) has newer figures, and the causes that this one guesses at.

## The problem

Much of the field's data is in S3, and `blockwork census s3://...` said "No such file". A store differs from a file system in three ways that matter. Each request takes about 30 ms, each
connection carries only about 50 MB/s, and an object can be replaced at any time without its reader holding on to the old one. [The client](object-client.md) deals with faults.

## The design

`InputFile` is now an interface, with a local and a remote kind. Nothing above it knows the difference, except to ask for more at once.

| question | choice | what lost, and why |
| --- | --- | --- |
| a change to an object | Its ETag is part of the file's index, and every read sends it as `If-Match`. So a worker opens an object without any request | Asking again after each read, as for a machine's own copy, would double the requests |
| the chunks of a Zarr array | They are listed once before the job, which gives each one's size and ETag. Only a chunk that the listing lacks is the fill value | Opening each chunk costs a second request for a large one, and cannot tell a chunk that was deleted during the job from one that was never written |
| the pages of a listing, which come one after another | We know the keys that the array can have, so we cut them into spans of one page, and list those side by side | Guessing where to cut from the first page needs no knowledge of Zarr, but most of its requests come back empty |
| the check before the output | The reader hands the job a function, `Rereadable::checks`, which lists the same spans again and names the object that differs | A stamp for the whole directory, as on a disk, would have to be listed page by page, and could name only the array |
| a read outside a job | It opens each chunk, many at once, and lists nothing | A glance at one snapshot would wait for a listing of millions |
| a web server, which cannot list | A HEAD for each chunk stands in for the listing, up to 20,000 | Comparing each chunk's date with the start of the job misses deletions, and changes before a resume |
| the header of a NetCDF-4 file | The libraries get the object as a range of memory, whose pages of 256 KB are fetched when first touched | A driver for HDF5 would have to follow each version's private structures, and NetCDF cannot be given one |
| an object of fsspec with keys of its own | Its bucket gets an alias, such as `ocean~1`, under which the client knows them | Settings for a prefix would also apply to a later `bw.open` of the same name, and so read another store's data |

A thread that reads ahead claims a run of chunks, as before, and now sends all its requests at once, in equal steps of up to 4 MB. A remote chunk counts for an eighth of its size against the limit on
what is being read, and a small one that needs its own request counts as 2 MB, which bounds the connections.

## The figures

[bench/objects.py](../bench/objects.py) at 6d521b75, on an idle host of 32 cores, of which the job has 16 workers. The server and the proxy share the host, with 30 ms for each request and 50 MB/s for each stream.
The census reads 4.3 GB of cells, and the mean half of that. Ours is the worst of three runs, and the others are medians. [The raw figures](../bench/figures/reading-objects.csv) have every run.

| the census of | from S3 | local | a plain download | over the slower; 1.3 was wanted |
| --- | --- | --- | --- | --- |
| deflated NetCDF, with chunks of 8 MB | 1.55 s | 0.63 s | 0.77 s | **2.0** (1.7 in the median run) |
| Zarr, with chunks of 8 MB | 1.28 s | 0.52 s | 0.91 s | **1.41** |
| Zarr, with chunks of 256 KB | 2.46 s | 0.93 s | 1.58 s | **1.56** |

| the mean over time of | `bw.open` | from xarray and obstore | Dask with obstore | TensorStore |
| --- | --- | --- | --- | --- |
| Zarr, with chunks of 8 MB | 1.86 s | 2.36 s | 1.93 s | 1.17 s |
| Zarr, with chunks of 256 KB | 2.34 s | 3.20 s | 2.74 s | 1.61 s |

**Every one of these targets is missed.** The mean was to take half of Dask's time, and no longer than TensorStore's. Dask's time leaves out the start of its workers, and ours includes that.

The census takes 0.3 to 0.8 s longer than the download in the median run. Counting requests under ten times the latency shows four round trips that the download's time leaves out: three before the first chunk
is asked for, and one for the check before the output. The rest is about what the local census takes, which suggests that downloading and computing overlap little in a job this short. They
also compete for the same 32 cores. We did not separate those two causes, or time a longer job, or HTTPS.

The mean takes longer than a census of twice the cells, so reading is probably not its limit. Its result has 17 million cells, which the job saves and delivers, and the rivals only keep in memory. That is a
guess, since we have no profile from an idle host.

## Wrong guesses

At first a worker read 64 MB ahead, and a census listed its four arrays one after another. Under ten times the latency, the requests for 1 GB of Zarr came in waves with an idle link between them, after six round trips of silence.
In 2960e4e the arrays are listed at once and twice as much is asked for, and that census went from 7.0 to 3.6 s in one run on a busy host. NetCDF and small chunks gained little.
