# What the one writer of a CSV spends its core on

2027-01-05

> **Continued.** This work did not reach the release that followed it. [A later page](packed-rows.md) brought it in, and replaced its printer and the LZ4 of a shared folder.

## The problem
[On 256 machines](full-size-on-256.md), the machine that writes the 5.7 GB catalog was busy for 28 s of the job's 35. Its link needs 8 s and its disk 2 s.
No other work of the job stays on one machine as machines are added, so on 1,000 it is all that matters.

We made a smaller copy of that situation: `full-surface` on 16 machines of one core, which gives 1.51 GB in the same 65,536 pieces. For these runs alone,
`job_cores_for_a_replicas_core` was 16, so that the replicas had no blocks, as in a large job. The machines are virtual and differ in speed by up to a factor of two,
and their traffic and their disks use the same core. [The raw figures](../bench/one_writer_timings.csv) are kept, and every catalog had the same digest.

| processor seconds for each GB of CSV; one profile of each | before (d28962fc) | after (8980f419) |
| --- | --- | --- |
| making text of the pieces | 1.13 | 0.57 |
| the tunnel and the sockets | 1.06 | 1.14, and 0.95 in another run |
| the replica: writing, syncing and reading it back | 0.62, of which 0.19 for fresh pages | 0.32 |
| TLS | 0.18 | 0.13 |
| writing the CSV, with `O_DIRECT` | 0.10 | 0.04 |
| both hashes together | under 0.03 | under 0.03 |
| allocation, copies and the rest | 0.32 | 0.26 |
| taken by the host, which does the devices' work but also has other guests | 0.7 | 1.2 to 2.6 in three runs |

## The rows travel as numerals
Zstandard was the largest cost, and most of the others grow with the bytes that travel. [Earlier](staged-pieces.md#the-writers-processor) we had found that every quicker codec sends
more bytes, and that printing numbers costs as much as decompressing their text. But printing has two halves, and only the second must be done by the writer.

A worker now rounds each number to its *numeral*: its nine digits as an integer, and a form that stands for its sign and exponent. A column of numerals takes as many bits as its range needs,
and one with few distinct values takes an index. The writer spreads the digits over 16 bytes, and one shuffle puts them where a table says that this form has them. Whatever does not fit that,
such as a label, a NaN or a double with all its digits, travels as compressed text beside the rest. The same code prints wherever text is needed, so there is still one printer.

| for each row of a catalog with 42 levels, in pieces of 600 rows; the least of 15 runs on a busy host | bytes | the worker's ns | the writer's ns |
| --- | --- | --- | --- |
| text | 139 | | |
| Zstandard, as before; the worker printed as well | 49.7 | 430 | 147 |
| **numerals** | 37.6 | 209, with printing | 62 |
| the same table with all 17 digits of its doubles: Zstandard; numerals | 74.7; 74.4 | 539 without printing; 784 with it | 170; 176 |

So a table of full doubles neither gains nor loses on the writer. Two characters to a byte would be quick too, but 70 bytes are more than the link can afford.

## The writer read its store twice
[The report](report.md) showed 0.6 s of finishing the output in every run, whatever the codec, and the profile showed the launcher reading from the disk.
To find the job's small result, it built a second index of the whole store, whose pages it had just dropped from the cache. It now uses the index that it has.
That commit also made direct writes 8 MB long, since each costs some small ones at its edges.

## What it gives
These runs have `--window 1024`, so all rows are made at the end. The first two commits took turns, and the third followed.

| seconds, three runs | d28962fc | numerals (407771bd) | **and one index (8980f419)** |
| --- | --- | --- | --- |
| from the end of the analysis to the catalog | 5.7, 4.3, 5.2 | 3.1, 2.8, 2.7 | 2.3, **2.9**, 2.6 |
| the writer's machine is busy, during the whole job | 10.0, 8.9, 9.9 | 5.8, 6.3, 6.9 | 5.3, 6.0, **6.7** |
| of which the job's own processes | 4.9, 4.1, 4.3 | 2.5, 2.5, 2.4 | 2.3, 2.2, 2.3 |
| its link alone; its disk alone, at the median | 2.6; 2.8 | 1.9; 2.8 | 1.6; 2.7 |
| the busy time over the link and the disk | 2.0, 1.5, 1.8 | 1.3, 1.4, 1.3 | 1.4, 1.4, **1.5** |

The last row **misses 1.25**, against a floor that has itself fallen with the bytes. The first row is below that floor because the quickest machines send their rows before the slowest has finished.

When the writer died 1 to 2 s before the end of the analysis, the catalog followed that end after 2.8 s before, and after 1.2 s now (one run of each). Its successor still writes all of it again, but from its own store.

## In a shared folder
This is `bench/output.py`: 30 million rows on 8 machines of two cores, which share one idle host. The writer has two cores and no link, so its text stays in LZ4.
Each half of the table was measured on a host of its own.

| seconds: median (worst) of three | analysis | from the last row to the catalog | both | the disk alone |
| --- | --- | --- | --- | --- |
| CSV before (58c48e02) | 3.81 (3.99) | 1.55 (1.63) | 5.44 (5.55) | 1.18 |
| as numerals (587a52f0) | 3.47 (3.60) | 2.07 (2.12) | 5.59 (5.67) | 1.09 |
| as numerals, with direct writes from four threads into reserved room (587a52f0) | 3.46 (3.51) | 2.85 (3.25) | 6.30 (6.75) | 1.18 |
| NetCDF before (58c48e02) | 3.28 (3.46) | 1.97 (2.09) | 5.36 (5.43) | 0.97 |
| without zeroing and copying each chunk (587a52f0) | 3.36 (3.48) | 1.84 (1.90) | 5.20 (5.38) | 0.98 |
| | | | | |
| **CSV in LZ4, as it is now (8980f419)** | 3.88 (3.90) | 1.81 (**1.88**) | 5.69 (5.77) | 1.22 |
| with LZ4's acceleration at 32 (aceb933d) | 4.13 (4.17) | 1.32 (1.60) | 5.50 (5.74) | 1.21 |
| **NetCDF, as it is now (8980f419)** | 2.96 (3.45) | 1.76 (**1.80**) | 4.74 (5.12) | 1.00 |
| with pieces that are not compressed (aceb933d) | 4.07 (4.21) | 1.63 (1.86) | 5.65 (6.08) | 1.13 |

The CSV only seems to have become slower. In four turns on a third host, its tail was 1.48 (1.57) s before and 1.52 (1.57) s now, beside 1.05 s for the disk.

**Both still miss 1.2 times the disk: the CSV takes 1.5 times, and NetCDF 1.8.** Nearly all rows come at the end, and the writer's two cores then share about 3 s of work. In a profile of the CSV,
half of it was the page cache, which is the floor's own cost, and 30% was LZ4. Less compression shortens the tail, but lengthens the analysis about as much, and needs more room. We kept none of these trials but the one for NetCDF's chunks.

## Not built
| option | why not |
| --- | --- |
| The writer keeps no replica, and takes pieces from memory. | It would save 0.3 s for each GB, and the host's share of a fifth of the disk's bytes. But the publisher is chosen among the result's holders, and a draft that a recovery spoils is made again from the store. Both would have to change, and every job would need a third machine to take all the bytes. It is the next thing to try. |
| A second replica writes a draft as well. | It would hide the writer's death, which now costs half as much, at the price of a second disk's worth in every job. |
| One hash in place of two. | They are too cheap to see. |

## Wrong guesses
- We expected the hashes and TLS to matter, and the time after the job's end to be the disk's.
- The first printer (5c88c06a) took 85 ns for a row on the writer, and 63 in a loop that wrote to one small buffer. Zstandard had been slow enough to hide the cache's misses. Prefetching, huge pages and
  reading a form together with its digits made that 65.
- We thought that direct writes lose on two cores only because those that lengthen a file take turns. With the room reserved they lost as well.
