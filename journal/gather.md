# The catalog is gathered, not merged

2027-01-04

> **Replaced.** The census writes its catalog as [a table](output.md), and a gathered list [travels in the output log](one-way-out.md) too.

## The problem
The *catalog* is the census's output, with a row for each eddy. On [256 machines](scale.md), a census spent 4.1 of its 8.9 s after
the analysis had finished. We call that time the *tail*. It had three steps, which ran one after another on one machine: merging
90 MB (1.5 s), making its second replica (1.2 s), and printing 388 MB (1.4 s). If that machine died in either of the first two
steps, both were done again, and such a death added up to 7 s.

A merge is the wrong tool for a list that only the launcher reads. Each level of the merge sends every byte again, copies it into
a larger value and logs it for replay, and nothing can be saved until the root has the last byte.

## The options
A *result chunk* is one block's rows, and the *holders* are the two machines that keep the result. Only the first two options were
built. What the table says of the others comes from arithmetic.

| option | the tail consists of | a death in the tail | verdict |
| --- | --- | --- | --- |
| Merge, with only one level across machines (`--schedule 1024,64`). | Replicating and printing, as before. | Everything is done again. | We had measured this before, and saw no gain. |
| **Both holders fetch the chunks from the machines that made them.** | One fetch, and then printing. | What was fetched is kept. | Chosen, in 6002dd7 ("Gather a long list in pieces…"). |
| Each chunk stays on its maker and one other machine, and the writer streams them after the job has ended. | Fetching and printing, which overlap if there are two cores. | It costs only the time to detect it. | See below. |
| The holder prints to a temporary file while it fetches. | The same. | As for the chosen option. | It needs a callback that sees an answer which may later be withdrawn. |
| Each snapshot's collector writes its own rows, at an offset or as a file. | Almost nothing. | It costs a replay. | It needs a shared file system or many files, and tracks would have to be found by pointer jumping. |

**Why the chunks do not stay on their makers.** Today a finished job can be asked for its answer on either of two machines, with
all the others gone. If the chunks stayed where they were made, hundreds of machines would have to stay up after the job had
ended, and a second death or a partition would then meet a job with no coordinator. That would need a second recovery protocol.
All it would gain is overlap, and on one core there is none to be had, because receiving and printing both wait for the processor.
The disks take 388 MB in 0.13 to 0.6 s.

**Why there is no mode in which all machines write.** A single file has to work without a shared file system, so such a mode would
be a second path beside this one, and we had no parallel file system to time it on. The most that it could gain is shown by the
column `to_pieces` of [the timings](../bench/figures/scale.csv), which is the moment at which the last chunk exists.

## The choice
`job.gather` takes a chunk of the list from each block. When all of a machine's blocks have finished, the machine syncs their
chunks under one manifest, as it would a shard of a checkpoint. The coordinator then has two machines fetch all of those
manifests: the one with the root (the block at which merges end), and one other. They fetch 24 MB at a time, beginning with the
machines that finish first. As before, the job ends when two machines hold everything. There is no new message between nodes, and
the only new state in the ledger is the list of manifests.

- **Chunks that have been fetched outlast a replay.** They are named by their hashes, so a chunk that is made again is not sent again.
- **There is a spare.** With five machines or more, three fetch, and the first two to finish become the holders. The quickest
  writes the output, because processors here differ by a factor of two.
- **A small merge remains.** It counts the eddies, and the catalog is refused unless its pages of rows add up to that count.

### Printing
The launcher's main thread used to unpack every row, and only the printing was spread over threads. Now each page of 8,192 eddies
stores what the tracks need apart from the rest, so the main thread only follows tracks and writes (aecfd80). Digits are made
eight at a time in a register, and 64 numbers are rounded side by side (3d13f22). The text is the same to the byte.

| seconds from the job's end to a synced file of 285 MB; 16 one-core machines, three runs each | least | median | most |
| --- | --- | --- | --- |
| before | 0.71 | 1.12 | 1.79 |
| **now** | 0.40 | 0.66 | 0.97 |
| now, dropping written pages from the cache, so as to need no fresh ones | 0.40 | 0.69 | 0.89 |
| now, without starting the disk early | 0.41 | 0.71 | 1.02 |

The last two rows were edits of two lines each, which were made for this trial and not committed.

### The gain
On 256 machines the tail went from about 5 s to between 1.3 and 2.8 s: see [scale](scale.md). On one very busy host with 16
workers, we ran two programs that differed only in this change, alternately, five times each:

| median (range), seconds | before | now |
| --- | --- | --- |
| the usual benchmark input, synthetic | 0.83 (0.76 to 1.42) | 0.84 (0.68 to 1.15) |
| noise with 5.2 million eddies, 532 MB of text | 2.51 (2.19 to 2.68) | 1.15 (0.94 to 1.24) |

## Wrong guesses
- **We took the disk to be the limit,** from an early measurement of 240 to 310 MB/s, and for that reason nearly built the option
  with a temporary file. `dd` showed that the disk was faster.
- **Quicker digits at first made the whole slower.** It took 1.1 s against 0.8 s for 5.2 million rows on a busy host, with batches
  of half the size. The limit was the one thread that unpacked and wrote, and not the printing. With pages it took 0.35 s.
- **The compiler did not vectorize the rounding** until we did its range check on the numbers' bits.
- **On a slow link, transfers timed out while they waited behind each other.** With 64 machines at 100 Mbit/s, 24 MB took 1.9 s in
  one run and 3.4 s in the other, because some chunks were requested twice. A transfer's timeout now allows for what the other
  transfers have requested. We did not time that again.

We did not try tighter packing. Of about 35 bytes for an eddy, 28 are six floating-point numbers, which would lose digits.
