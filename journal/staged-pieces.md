# Where storage is shared, the bytes go round the replicas

2027-01-05

## The problem
At 8436f47 only Zarr chunks were stored beside the output. A CSV or a NetCDF file went through the store of the machine that made it, and then through those of two replicas, even if every
machine saw the folder. Outside trials also found four faults in the Zarr path. Staged chunks were never checked. A missing chunk was taken to mean that the store was already published, which left
an older run's store with status 0. Chunks that a recovery had taken back were kept, so an output that fitted its disk no longer did after one death. And a cleaner deleted a store while its writer renamed it.

## The design
We studied Hadoop's manifest committer, in which each task writes under a name of its own, reports a list, and only the job's commit gives files their places. Our output log is already that list.

- A format emits a piece as a header and some parts, and knows nothing of where they go. `Output::stage` stores the parts and puts a receipt, with their sizes and hashes, in the log.
- **A staged file is named by its epoch, its block and the hash of its receipt.** That hash is how the log's index knows the piece, so the rule for garbage (`src/protocol/staged_piece.hpp`) reads no piece.
- The writer checks every part. Zarr's chunks are hard links to the staged files, so they are looked at again just before the rename, and read again if their size or time has changed.
- A block that runs again stages the same bytes under a new name. The writer compares what the receipts say of the contents, and so does not begin a CSV again after a replay.
- Who may publish, and who cleans up, is decided by the protocol in `src/protocol/publishing/`. An object store is [a second kind](output-in-buckets.md) of staging area.

Two kinds of piece still travel in the log. One under 16 KB does, since a file costs two syncs, which took 2 ms each here. So does any piece of a CSV or a NetCDF file when the disk has less than 1 GB free,
since those files are copies of their pieces, and the pieces must not be what keeps a small disk from holding them.

## Four ways to bring a CSV to a shared folder
`bench/output.py` makes 30 million rows on 8 machines of two cores, which share one idle host and its disk. The first three rows are switches in 9956f3e. The others are 473fa46, which
also has the placement that counts roles as work, so a part of its gain may come from that. [The raw figures](../bench/output_timings.csv) are kept.

| seconds: median (worst) of three | analysis | from the last row to the catalog | both | the disk alone | to the last exit |
| --- | --- | --- | --- | --- | --- |
| CSV through the replicas, as before | 4.08 (4.61) | 2.40 (2.47) | 6.48 (7.08) | 1.01 | 0.09 |
| blocks stage plain ranges of 8 MB, and the writer follows with `copy_file_range` | 5.41 (5.82) | 1.50 (1.60) | 6.91 (7.42) | 1.16 | 0.77 |
| blocks write those ranges at their offsets in one file, and the writer only checks them | 5.69 (5.73) | 0.26 (0.31) | 5.97 (6.00) | 1.07 | 0.10 |
| **blocks stage their compressed pieces, and the writer follows** | 3.71 (4.11) | 1.46 (1.58) | 5.17 (5.69) | 1.08 | 0.37 |
| **NetCDF, in the same way** | 3.10 (3.17) | 1.85 (2.21) | 5.01 (5.31) | 0.98 | 0.32 |
| **Zarr** | 4.26 (4.48) | 0.32 (0.33) | 4.59 (4.80) | 0.21 | 0.11 |

The target was 1.2 times the disk alone, or 0.5 s. Zarr meets it. **The CSV misses it at 1.3 to 1.4 times the disk, and NetCDF at 1.8 to 2.0,** because one writer with two cores
decompresses and copies every byte. Removing the pieces adds 0.3 s before the last exit.

Writing in place meets the target, but only by moving the work before the last row, and it was no quicker from launch to catalog. It needs a scan and a redistribution, which every job
would pay, since the plan is made before anyone knows whether the folder is shared. And an evicted worker could write into the published file, so after any death the writer
would have to copy after all. The file system here has no reflinks, so those were not tried.

## What it costs
- A CSV needs room for its pieces as well as for itself until the job ends, and a NetCDF field needs twice its size.
- A finished job can no longer write a deleted output again from a store, if its pieces were staged.
- One machine reads every chunk of a Zarr store to check it. For a field of terabytes that will set the pace, and the check should then be spread over the machines.

## The writer's processor
> **Replaced in part.** A CSV now travels [as numerals](one-writer.md).

In a profile of the writer, decompressing was over half of its time. These are nanoseconds for a byte of text, on 3 MB of a census's catalog in pieces of 90 KB, as the least of 15 runs.

| codec | ratio | compressing | decompressing |
| --- | --- | --- | --- |
| Zstandard, level 1, as before | 2.74 | 3.68 | 1.06 |
| **with matches of 7 bytes or more, and a table of 1,024 entries** | 2.73 | 2.80 | 0.97 |
| with almost no matches | 1.94 | 1.04 | 0.61 |
| two characters to a byte, and then level 1 (without the time for packing) | 2.41 | 2.27 | 0.70 |

The one writer of an *unshared* CSV on one core pays about 5 ns for each byte on its link, and more for its store, so a lower ratio loses more than a quicker codec gains. It keeps Zstandard, with the settings of the second row.
That makes its decompressing 8% cheaper, which is all that we found. Printing numbers on the writer costs as much as decompressing their text.

From a shared folder the bytes are cheap, so those pieces use LZ4. For 1.25 GB of CSV, the writer's processor time fell from 1.74 s to 1.12 s, and for 1.14 GB of NetCDF from 2.02 s to 1.48 s (one profile of each).
