# What a worker inherits from the script

2027-01-05

## The problem
Workers are [forks of the script](python.md), so that callbacks need no pickling. They also got its open connections. A reviewer took a mean over
OPeNDAP, and it was wrong in 9 runs of 10, with status 0: the workers sent their requests down one socket and took each other's replies.
With s3fs the job failed, with h5netcdf on a file object it crashed, and with obstore or Icechunk it hung. A remote file that was replaced during a job
gave a mixture of both versions. We had seen two members of this family before, [file offsets](quiet-mistakes.md) and [OpenMP's threads](threads.md), and had fixed only those.

## In the runtime
| option | outcome |
| --- | --- |
| close inherited sockets | Not built. The next file would take the number, and a library would send its request into that file or into one of our own connections. |
| a socket whose peer has hung up | Not built. A read gives a clean end of file, which may pass for an empty answer, and a write raises SIGPIPE. |
| **a socket that was never connected** | It polls as hung up, so libcurl connects again, and every read or write fails. |

The same socket replaces event loops, whose sets of descriptors are shared with the script, and pipes that are read. Pipes that are only written stay, as
do standard input, output and error. It is done in `spawn`, where we know which descriptors are our own.

A file that was open for both reading and writing still shared its offset. It is now opened again too, but only for reading unless it appends.
With offsets of their own, writers would overwrite each other in silence.

## In Python
Dead sockets are enough for netCDF's library. They are not for fsspec, whose objects belong to an event loop on another thread, nor for obstore and Icechunk,
which start one pool of threads for the life of the process.

| option | outcome |
| --- | --- |
| refuse every remote array | Not built. It is safe, but most shared ocean data is remote, and Dask reads it. |
| unpickle the array again inside the worker | Not built. It cannot restart a pool of threads that its library believes to be running. |
| let the script read for all workers | Not built. One interpreter would read for the whole host. |
| **a fresh interpreter for each worker, which gets the pickle** | It works for every library that works with Dask's distributed scheduler. It costs a start, and one more copy of the cells. |

Starting that interpreter and opening a NetCDF file through s3fs took 1.6 s of processor time and 94 MB of private memory, on a busy shared host.

The [walk that makes the fingerprint](fingerprint.md) also finds the arrays, wherever they lie. In the worker, each remote one gets a subclass whose reads go to that
interpreter. So `block.read`, a graph of Dask and a callback's own `u[3].values` all take one route. The script tries an interpreter of its own first, and so
refuses an array that cannot be opened afresh before anything is forked. What is not an array, such as a file system of fsspec or a pool of threads, is refused if a callback names it.
One that lies deeper, say in an object of settings, may never be used, so it does not stop the job. In a worker, any use of it raises the same error.

## Changes during the job
A stamp (ETag, time and size) is part of the fingerprint, and is asked for again after every read. If it is the same after the read, the read saw the right version.
A check only at the end would be cheaper, but an output would have been published by then. For Zarr, the stamp after each read is that of the metadata. A chunk that is
written in place shows only in the stamps of all chunks, which are taken at the start and before the result is returned.

## A wrong guess
We took h5netcdf's crash for another effect of the fork. With the reads moved out of the workers it still crashed, in the script, as that exited. A job's callbacks
keep the script's variables alive through the engine, so HDF5 was left to close a Python file object after Python had gone. Those files are now closed at exit.

## What is left
- A file that is replaced between its opening and the start of the job is read as it is now, with the old coordinates.
- We know the live objects of only some libraries. Another's sockets are dead, and a callback that hangs on its threads is [timed out](quarantine.md).
- The reading interpreters are outside `--memory`, and share no chunks.
