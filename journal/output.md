# Results leave while the job runs

2027-01-05

[Staged pieces](staged-pieces.md) replace what this page says about shared folders.

## The problem
The census's catalog used to be a [gathered list](gather.md): two machines fetched it after the analysis, and one then printed it. At the full size
(39.6 million rows, 5.7 GB of text, 256 machines) the analysis took 8.5 s and the catalog reached the disk after 22 to 34 s. The second holder then
wrote it again, because the first had needed more than ten seconds. With windows there was a second problem: blocks had to keep their finished rows
until the end, so both memory and checkpoints grew with them.

We wanted one design for tables and fields that writes while the job runs, with or without a shared file system, and that keeps the promises: the
file is complete or absent, an evicted writer cannot spoil it, and what a checkpoint covers survives the loss of a machine.

## The options for keeping emitted rows
| option | verdict |
| --- | --- |
| Workers write into the file at offsets, fenced by epoch | Not built. It needs a shared path, so a second design would be needed beside it. A process that was paused keeps its descriptor, and can write after the rename; no epoch reaches into the file system, so safety would rest on its bytes being the same, which fails if a callback is not deterministic. |
| Each checkpoint lists the pieces so far, as it lists blocks | Not built. The record or its manifest grows with the output, each commit reads it all again to check it, and nothing moves in a job too short to commit. |
| **Pieces form a hash-chained log, which two machines replicate as it grows** | Chosen (5b2ef54). |

A *piece* is some bytes of output that one block has emitted. It is kept as a blob in the store of the machine that made it. The
pieces of a round are listed by a segment, which names the segment before it, so one hash names the whole log and every replica
computes the same one. The coordinator only says how far the log is complete and who has made pieces; the replicas ask the makers
for their lists. A commit holds that hash and its holders, about 30 bytes however long the output is.

Recovery needed no new rule. A piece, like a message, stays valid in later epochs unless its block has been restored since. The
launcher of the first replica writes a temporary file from the log, begins again if the log comes out differently, and renames the
file only if it holds exactly the log that the job's outcome names. No process ever writes to a
file that another publishes. We concluded that no fencing was needed, and that was wrong: see [publishing](publishing.md).

What still grows is the index on the replicas, about 200 bytes of memory for a piece (a piece is up to 16,384 rows), and their stores.

## Three trade-offs
`bench/output.py` runs a census of noise that gives 30.1 million rows: 3.58 GB of CSV, or 0.6 GB of Zarr. "8 machines" are separate nodes with two cores
each, which share one host's disk. The options that lost are switches in add8794, and "before" is 5135180.

| seconds: median (worst) of three, on an idle host | machines | analysis | from then to the catalog | both | the disk alone | to the last exit |
| --- | --- | --- | --- | --- | --- | --- |
| CSV, before | 1 | 1.92 (3.24) | 2.23 (6.30) | 4.15 (9.54) | 1.15 (4.15) | 0.12 (0.12) |
| **CSV, compressed on the way** | 1 | 2.85 (2.87) | 0.52 (0.55) | 3.37 (3.38) | 1.03 (1.21) | 0.01 (0.01) |
| CSV, as plain text | 1 | 2.75 (3.38) | 0.81 (0.82) | 3.56 (4.19) | 1.05 (1.43) | 0.02 (0.02) |
| **Zarr, chunks by the blocks** | 1 | 3.59 (3.91) | 0.13 (0.14) | 3.72 (4.05) | 0.22 (0.30) | 0.04 (0.05) |
| Zarr, chunks by one writer | 1 | 2.14 (2.26) | 0.73 (0.83) | 2.84 (3.09) | 0.22 (0.25) | 0.01 (0.01) |
| CSV, before | 8 | 2.33 (2.36) | 5.29 (6.58) | 7.65 (8.91) | 1.03 (1.22) | 0.18 (0.22) |
| **CSV, compressed on the way** | 8 | 4.31 (4.53) | 1.12 (1.46) | 5.65 (5.75) | 1.16 (1.29) | 0.05 (0.07) |
| CSV, as plain text | 8 | 3.48 (3.50) | 5.40 (6.80) | 8.88 (10.22) | 1.10 (1.33) | 0.07 (0.10) |
| **Zarr, chunks by the blocks** | 8 | 3.85 (3.94) | 0.08 (0.09) | 3.94 (4.02) | 0.22 (0.28) | 0.07 (0.07) |
| Zarr, chunks by one writer | 8 | 2.92 (3.10) | 6.94 (7.61) | 9.77 (10.71) | 0.22 (0.22) | 0.07 (0.08) |

The targets were 2 s for a CSV, 1 s for Zarr and 1 s to the last exit. "Analysis" now includes formatting and compressing, so compare the column "both".
Noise makes rows faster than any ocean, and its Zarr compresses better than a real catalog's. [The raw figures](../bench/output_timings.csv) are kept.

**CSV text travels compressed,** until [numerals](one-writer.md) replaced that. That costs the workers time, but it leaves about 36% of the bytes for the links and for the replicas' stores. It won on one
machine and on eight.

**A CSV has one writer, also on a shared path.** All machines could write at their offsets, but we judged that unsafe: a paused
writer can write after the rename, and NFS clients that write into one page can undo each other's bytes. We timed what it could
give at best, without building it into the library. Sixteen processes took 1.35 to 1.43 s to write 3.58 GB at their offsets, and
one process 0.95 to 1.43 s. So on a local disk there is nothing to gain. On a parallel file system there may be, and there Zarr
does it.

**The blocks make a Zarr table's chunks.** Chunks are all of one length, and a block does not know where its rows begin. In the
first design (one writer) the launcher divided the rows into chunks and compressed them again. In the second, a scan numbers the
rows, and a redistribution brings each chunk's rows to one block; only the chunks at the two ends of a step are left to the
launcher. One writer is a second quicker on one large machine, since no block waits for a scan. But with two cores it takes 2.5
times as long in all, and its work does not shrink as machines are added. We chose the second. NetCDF, which has one writer anyway
and is not compressed, keeps the first, and so takes no round.

## On separate machines
These are virtual machines of one core, whose traffic goes through tunnels that use the same core. The census has one level and one window, so all of its rows come at the end. After each run the
writer timed plain TCP for as many bytes as it had fetched, and its disk for the whole file. [The raw figures](../bench/scale/timings-output.csv) are kept.

| seconds from the end of the analysis to the CSV | batches | runs | the link alone | the disk alone |
| --- | --- | --- | --- | --- |
| 1.6 GB on 16 machines, at 66aeccc | a, b | 8.7, 7.5 | 2.0, 2.1 | 0.5, 0.8 |
| written 2 MB at a time, and the store's pages dropped once they are read (2d1e000) | c | 7.7, 7.8, 7.3 | 1.9 to 2.0 | 0.7 |
| **and with `O_DIRECT`, if the writer has one or two cores** (508a9ab) | g | 5.8, 4.8, 3.8 | 2.0 to 2.1 | 2.8 to 3.8 |
| 5.8 GB on 64 machines, at 2d1e000 | d | 29.7 | 11.8 | 2.4 |
| **the same, with `O_DIRECT`** | e, w | 27.5, 25.5, **27.8** | 11.5 to 12.0 | 4.4 to 6.2 |

**The target is missed:** the link and the disk together need 16 to 18 s of the writer's one core. In a profile, decompressing took a quarter of that core, and keeping the pieces in the writer's own store a fifth.
The last machine exited at most 0.3 s after the catalog was written. Where the output can leave during the analysis, little is left: the full 3 TB on 64 machines had 3.4 s, and 8.4 GB in 22 windows 2.0 s.

On an idle host at 2ec366e, 30 million rows took 0.78 s (worst 1.43) to a CSV and 0.16 s (0.17) to Zarr. But with 8 machines of two cores the CSV took 4.5 s (4.5), where it had taken 1.1 on another host.
We suspect `O_DIRECT`, whose writes take turns, and now use it only on one core. At ba168e6, on a third host, the 8 machines took 2.15 s (2.32), **which misses 2 s**,
beside 1.05 s for the disk alone. That host was quicker in the analysis too, so this does not prove the suspicion.

Sending numbers and printing them on the writer would not help. In a profile of 3 million rows, printing took 816 samples and decompressing 692, and we reckon that packed numbers are
only a tenth smaller. Dropping pages from the cache gained less than we expected, since the store grows faster than the file is written.

## Fields
Chunks are all of one shape and blocks need not be. Where the boundaries between blocks have a large common divisor, chunks lie inside blocks and the step
takes no round. Otherwise one exchange brings each shared chunk to the block that has its middle cell. Workers compress either way, so for NetCDF the
writer only calls `H5Dwrite_chunk`.

For Zarr, workers write their chunks to a staging folder, each under a name that is never used again, and emit only the names; the
writer links them into its temporary store. An evicted worker can thus add only files that no log names. Each launcher leaves a
marker in that folder, and a worker stages only if it sees them all, so that sharing is detected without a message. If it is wrong
about that, the writer misses a file and the job fails; it never gives a wrong answer.

## How it was tested
Simulated jobs from seed 5,000,000,000 on emit in random steps. Every commit's log and the final one are compared with the serial
model, also when callbacks use random numbers, and four planted bugs show that this can fail. One story has 1,024 emitting blocks
among 65,536, on 1,000 machines, through a death. The simulator had no launcher then, so files are tested on real processes:
`tests/cluster/test_output.py`, and `tests/soak/faults_output.sh`, whose first run put 424 faults into 33 jobs and found no wrong
or partial file.

## Wrong guesses
- **A replica trusted a blob because it had just put it.** The store leaves a blob that is already there as it is, and an earlier process may have left it
  damaged. The simulator found this in 3 of the first 4,000 seeds. The blob is now checked before it is put.
- **We first ruled out bringing a chunk's rows together,** reckoning six hops for three gigabytes. Those bytes are spread over all machines, and the one
  writer's are not.
- **Chunks went to the block at their first row's share of the step,** which left the last machine of three with none. It is now their middle row.
- **Three empty fields in every block's saved state** changed the estimated cost of commits, and with it what a story with a fixed
  seed did. A job that numbers no rows now saves the same bytes as before.
- **A limit on file size killed the launcher** with `SIGXFSZ`, in the middle of the job, where it should have been a full disk.
- Faster settings of Zstandard were tried on 2.2 MB of a real catalog, on a busy host, and not committed. Level 1 gave 2.8 times at 330 MB/s; entropy
  coding with almost no matches gave 2.0 times at 860 MB/s. Compressing is spread over all workers and the link is not, so level 1 stayed.

## Not done
- The replicas also hold blocks. On machines of one core, the first replica's blocks will run slowly while it writes. Keeping blocks off it was not tried,
  since it would make the blocks of a window uneven over the rest.
- Nothing here was timed on a parallel file system.
