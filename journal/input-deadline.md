# One deadline for input, and the rest of HDF5's indexes

2027-01-05

## The problem

A reviewer zeroed one sector of a NetCDF-4 header, and the census spun for ever without naming the file: HDF5 loops on an empty object in its
global heap. A valid file whose groups form a cycle did the same. Reading showed a third case. If the server of a hard mount goes away, every
machine hangs alike, and the [hang detector](quarantine.md), which compares a callback with its peers, sees nothing unusual.

## The options

| option | why not |
| --- | --- |
| a timeout on each wait: for a header, in the chunk cache, for another machine's cells | Three rules. And a callback often reads by itself, so it would still hang in the system call. |
| a timer signal that interrupts the call | NFS wakes only for a signal that kills. |
| a watching thread that ends the process | It looks like a crash, which is tried three times, and outside a job it would end the analyst's notebook. |
| **a deadline on the calls to storage alone** | chosen |

If every call to storage ends, so does every wait for such a call. The chunk cache passes a reader's error to all who wait for the chunk, and a
machine that asks another for cells already reads them itself once the other makes no progress. So there are only two places that wait with a deadline, both
through `wait_for_input`: the parent of a process that reads headers, and the caller of a system call that may never return.

Such a call runs on another thread, which is abandoned if it is late. It may then still write, so it reads into a buffer of its own, and the
bytes are copied. Reading straight into the cache would let a late read overwrite another chunk, which is a quiet wrong answer. That cost is paid only on file systems that
are known to be shared. A local disk reports its own failures, and if it does not, it is one machine among healthy peers.

That cost was measured as the processor time of a census of 1 GB, on a local disk that was made to pass for NFS, as the median of five runs. A thread for each call was too dear for small
chunks, so a thread that reads ahead now keeps its helper. The main thread keeps none, since the program may fork.

| input | local | a thread for each call (2960e4e) | a helper that is kept (6d521b75) |
| --- | --- | --- | --- |
| deflated NetCDF | 3.0 to 3.1 s | 3.2 s | 3.2 s |
| Zarr, with chunks of 8 MB | 1.9 to 2.0 s | 2.2 s | 2.1 s |
| Zarr, with chunks of 256 KB | 2.3 to 2.4 s | 3.5 s | 2.6 s |

The deadline is 45 s without progress, counted in fifty waits and not by a clock, so that a machine that was paused does not blame its storage.
A late header gives status 2, since damage is the likelier cause. A late read gives status 1, and the job can be resumed.

## HDF5 1.10's indexes

Opening a file with 40,000 chunks took 57 s. For the indexes that came with HDF5 1.10 we asked the library for each chunk, and it finds one by visiting all.
`H5Dchunk_iter` would be linear, but Debian 12's HDF5 lacks it, and it would still list the chunks of variables that nobody reads. We already
[walked the old B-tree](datasets.md) ourselves, so we now read the five newer kinds too, in 260 lines, a block at a time and only when a chunk is wanted.
A file with 16,000 chunks opens in the same 0.01 s as one with 4,000. Such files may now also have a user block, or only an inner axis that is unlimited, both of which were refused because versions of
the library disagree about them.
