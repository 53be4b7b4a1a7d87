# The catalog is gathered, not merged

The census now writes its catalog as a table: see [output.md](output.md). `gather` itself is still as described here.

## The problem
The *catalog* is the census's output, with a row for each eddy. On [256 machines](scale.md) a census spent 4.1 of its 8.9 s in its
*tail*, after the analysis, in three steps that ran one after another
on one machine: the merge of 90 MB (1.5 s), its second copy (1.2 s), and printing 388 MB (1.4 s). If that machine died in
the first two, both were done again, and such a death added up to 7 s.

A merge is the wrong tool for a list that only the launcher reads. Each level sends every byte again, copies it into a
larger value and logs it for replay, and nothing can be saved until the root has the last byte.

## The options
A *piece* is one block's rows, and the *holders* are the two machines that keep the result. Only the first two options were
built. The figures for the others are arithmetic.

| option | the tail is | a death in the tail | verdict |
| --- | --- | --- | --- |
| merge, with one level across machines (`--schedule 1024,64`) | copy and printing as before | does it all again | measured before: no gain that showed |
| **both holders fetch the pieces from their makers** | one fetch, then printing | keeps what was fetched | chosen (6002dd7, "Gather a long list in pieces…") |
| each piece on its maker and one other; the writer streams them after the job has ended | fetch and printing overlap, given two cores | costs only its detection | see below |
| the holder prints a draft while it fetches | the same | as the chosen one | needs a callback that sees an answer which may be taken back |
| each collector writes its own rows, at an offset or as a file | almost nothing | a replay | needs a shared file system or many files, and tracks by pointer jumping |

**Why not leave the pieces spread.** Today a job that is done can be asked for its answer on either of two machines, with
all the others gone. With spread pieces, hundreds of machines would have to stay up after the ending, and a second death
or a cut would then meet a job with no coordinator. That is a second recovery protocol. What it buys is overlap, and on
one core there is none to be had: receiving and printing both wait for the processor. The disks take 388 MB in 0.13 to 0.6 s.

**Why no mode in which all write.** The single file has to work without a shared file system, so that would be a second way
beside this one, and we had no parallel file system to time it on. The column `to_pieces` of [the
timings](../bench/scale/README.md) is the most that it could give: the moment at which the last piece exists.

## How it works
`job.gather` gives each block a **piece**. A machine whose blocks have all finished syncs its pieces under one manifest, as
it would a part of a commit. The coordinator has the machine of the root (the block at which merges end) and one other fetch
all those manifests, 24 MB at a time, beginning with the machines that finish first. The job ends, as before, when two
machines hold everything. There is no new message between nodes, and no new state in the ledger but the list of manifests.

- **Fetched pieces outlast a replay.** They are named by their hashes, so what is made again is not sent again.
- **A spare.** From five machines on, three fetch and the first two count. The quickest writes: processors here differ by a factor of two.
- **A small merge remains.** It counts the eddies, and the catalog is refused unless its pages add up to that.

## Printing
The launcher's one thread used to unpack every row, and only the printing was spread. Now a page of 8,192 eddies keeps
what tracks need apart from the rest, so that thread only follows tracks and writes (aecfd80). Digits are made eight at a time in a
register, and 64 numbers are rounded side by side (3d13f22). The text is the same to the byte.

| seconds from the ending to a synced file of 285 MB; 16 one-core machines, three runs each | least | median | most |
| --- | --- | --- | --- |
| before | 0.71 | 1.12 | 1.79 |
| **now** | 0.40 | 0.66 | 0.97 |
| now, dropping written pages from the cache, so as to need no fresh ones | 0.40 | 0.69 | 0.89 |
| now, without starting the disk early | 0.41 | 0.71 | 1.02 |

The last two were edits of two lines, made for this trial and not kept.

## In all
On 256 machines the tail went from about 5 s to 1.3 to 2.8: see [scale.md](scale.md). On one very busy host with 16 workers, the two
programs differed only in this change and ran in turn, five times each:

| median (range), seconds | before | now |
| --- | --- | --- |
| the desk size, synthetic | 0.83 (0.76 to 1.42) | 0.84 (0.68 to 1.15) |
| noise with 5.2 million eddies, 532 MB of text | 2.51 (2.19 to 2.68) | 1.15 (0.94 to 1.24) |

## What failed
- **We took the disk for the limit,** from an early measurement of 240 to 310 MB/s, and nearly built the draft for that
  reason. `dd` said otherwise.
- **Quicker digits made the whole slower at first:** 1.1 s against 0.8 s for 5.2 million rows on a busy host, with batches of half
  the size. The one thread that unpacked and wrote was the limit, not the printing. With pages it took 0.35 s.
- **The rounding was not vectorized** until its range check was done on the bits.
- **On a slow link, pieces timed out behind each other.** With 64 machines at 100 Mbit/s, 24 MB took 1.9 s in one run and 3.4 s in
  the other, as some were asked for twice. A transfer's patience now allows for what the others have asked for; that was not timed again.
- **Tighter packing was not tried.** Of about 35 bytes for an eddy, 28 are six floating-point numbers that would lose digits.
