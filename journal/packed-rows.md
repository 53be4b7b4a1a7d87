# A row's way from its block to the CSV

2027-01-08

> **Continued.** [A later page](one-writers-core.md) takes over a quarter off the packed rows.

## The problem
On 997 machines the analysis of 3 TB took 9 s, and its catalog came after 94. The one writer needed 4 to 5 processor seconds for a GB of CSV, and no number of machines shortens that.
We wanted 0.3 of it. Hashing and reading back were the larger part, and have [a page of their own](seals.md). This page is about the rest: the workers printed text and compressed it, and the writer decompressed it.
[Rows as numerals](one-writer.md) had been built once, but were not in the release.

All figures are processor time on a Zen 5 whose other threads were busy, so single runs differ by up to 40%. Every catalog kept its digest.

## The roofline
A row of the census has 15 cells and 122 bytes, and about 9 of the cells differ from row to row. At about 4 GHz:

| for each row, in the writer | cycles at least | ns at least | ns now, from a profile |
| --- | --- | --- | --- |
| read 9 numbers and 3 indices from their bits, and look up the shared cells | 20 | 5 | 9 |
| turn 9 numbers into digits, 8 or 16 to a vector | 20 | 5 | 7 |
| join 15 cells: 5 loads and one unaligned store for each | 25 | 6 | 14 |
| a piece's header, over 180 rows | | | 5 |

That is 16 ns, or 0.13 s for a GB, on a core that has both of its threads to itself. We are at twice that.

## The steps
These are nanoseconds for a row, for the workers and for the writer, outside a job: the range of three runs, each the best of 12 passes over a real catalog. The writer prints into 8 MB, as in a job.

| | bytes | worker | writer |
| --- | --- | --- | --- |
| **one level, in pieces of 180 rows** | 122 | | |
| text in Zstandard, as released | 44.3 | 423 to 434 | 110 to 113 |
| text in LZ4, as released for a shared folder | 80.3 | 396 to 453 | 35 to 43 |
| 1. numerals, as they were first built | 33.3 | 168 to 183 | 48 to 52 |
| 2. spelled and joined in one pass, and only measured by the worker | 33.1 | 64 to 70 | 35 |
| 4. with products of 32 bits | 33.1 | 65 to 67 | 35 to 37 |
| compiled for AVX2: step 1; step 2; step 4 | | 177 to 181; 129; 90 to 95 | 57 to 58; 89; 50 to 51 |
| **42 levels, in pieces of 600** | 137 | | |
| Zstandard | 48.7 | 424 to 478 | 106 to 108 |
| LZ4 | 91.4 | 357 to 392 | 29 to 42 |
| step 1 | 36.9 | 163 to 218 | 43 to 61 |
| step 2 | 36.8 | 63 to 90 | 33 to 46 |
| **the same with all 17 digits of its doubles, in pieces of 4,000** | 210 | | |
| Zstandard | 72.1 | 806 to 822 | 132 to 134 |
| LZ4 | 133.7 | 764 to 897 | 56 to 65 |
| step 1 | 69.8 | 645 to 686 | 127 to 131 |
| step 2, with those cells in LZ4 (one run) | 116.7 | 696 | 95 |
| 3. those doubles as numerals | 56.0 | 343 to 386 | 47 to 57 |

**Step 2.** The first printer made each cell's text in one loop, and copied it to its line in another. Now a vector loop leaves only each cell's digits and the address of its pattern, and the shuffle happens on the way to the line.
The worker had printed all of the text only to learn its length, which the writer's threads need for their offsets. It now adds up the patterns' lengths, and skips its hash table for a column with one value.
Printing then cost the writer about as much as LZ4, with 40% of the bytes. So a shared folder now takes the same packed lines.

**Step 3.** Step 2 had made users' tables dearer for the writer in a shared folder, 95 ns against 56, since a double has all of its digits by default. Such a double now takes two columns, so that each half fits a cell of 16 characters.
Its digits still come from `std::to_chars`, which is most of what the worker has left.

**What it costs.** Very regular numbers compress better as text. A constant, a counter and a third of that counter take 23.7 bytes as text, 1.8 in Zstandard and 5.4 as numerals, even though tails that repeat are shared.

**Damaged bytes.** The first unpacker trusted its input, and its own test overran a buffer once blank labels had come to be quoted. Now every offset, width and length is checked, and each table has a pattern for every form.
Hashes catch damage earlier. If they did not, it could change digits, but no memory beyond the text.

The old printer and the new one gave the same bytes for 6 million rows of random doubles, floats, near ties and integers, with AVX-512 and with AVX2. The unit tests compare with the standard library.

## In a job
This is the writer's launcher on four nodes of one core each, for `census --synthetic 384,1,2400,3600 --smooth 8 --blocks 384,1,8,8`, which gives 0.56 GB. The builds took turns.

| seconds for a GB, three runs | user | with the kernel |
| --- | --- | --- |
| released (7dd1fa42) | 2.24, 1.96, 2.06 | 3.68, 3.22, 3.68 |
| step 1 | 1.65, 1.49, 1.51 | 2.83, 2.47, 2.60 |
| steps 1 to 4, and seals from checksums | 0.64, 0.69, 0.62 | 1.16, 1.12, 0.94 |

That is 0.31 of the release's time. Starting and fresh pages are a fixed part of it: one run for 1.52 GB took 0.74 s for a GB, and one for 0.09 GB took 2.2.

## Small pages in a job with windows
A worker [moves a small heap to huge pages](worker-speed.md) after 16 rounds. That was meant to leave out the census, which has many more rounds since it has windows. A job with windows now keeps its small pages.

| a census on four cores; seconds in the kernel, three runs | huge pages | small pages |
| --- | --- | --- |
| 16 workers, 192 snapshots of one level | 3.70, 3.61, 3.47 | 2.53, 2.21, 2.15 |
| the user time of those runs | 15.6, 13.5, 14.0 | 14.5, 14.3, 14.5 |
| 4 workers, 256 snapshots of one level | 2.61, 1.91, 2.25 | 1.89, 2.23, 2.11 |
| 4 workers, 12 snapshots of 42 levels | 1.32, 1.54, 1.39 | 1.29, 1.55, 1.30 |

## More than 83 GB in a bucket
The blocks store ranges of 8 MiB, and an upload takes at most 10,000 parts. A larger CSV failed after its rows had been made.

| option | |
| --- | --- |
| Ranges that grow along the file | Workers would need more memory for a larger file, and some stores want all parts of one size. |
| The store joins groups of ranges, with an upload for each | No bytes would move. But the seal needs each part's MD5 before the upload begins, and only reading gives that for certain. |
| **The writer fetches each group, and stores it as one part** | It is built. Only such a large file pays, with one download and one upload on the writer's link. The writer holds a few parts at a time. |

Its test lowers the limit to two parts. We have not written 83 GB.

## Memory
For catalogs of 0.09, 0.37 and 1.52 GB, the writer's launcher reached 66, 61 and 64 MB. That is about 20 MB more than before, for direct writes of 8 MB. Its node reached 23, 25 and 32 MB.
So the node still grows, by about 140 bytes for each piece, which would be 600 MB for 100 GB in pieces as small as these. We suppose that this is the index of the log and of the store, but did not check.

## What lost, and wrong guesses
- We also routed a bucket's CSV as packed lines. For such a regular table the machines' stores then held 12.9 MB, where a test allows 6.6. No single writer limits that path, so it keeps its text in Zstandard.
- We thought that joining waits for memory. Prefetching its output gained nothing, either outside a job or inside one, and is gone.
- We then thought that its loads wait for earlier stores. Loading four cells before storing any, with one check of the bounds, gained about 4%, and three or five gained nothing. That was not worth a second loop.
- One long loop in 64-bit lanes, which also counted digits by smearing bits, was hardly quicker than the first printer: 45 ns against 48. Several short loops, with a prefetch of the packed bits, made it 35; we did not time those two apart.
- Those lanes made AVX2 slower than the first printer, since it has no 64-bit product. Time both instruction sets.

## What is left
- Printing is about 30% of the writer's launcher. The rest is reading the store, checksums and the kernel.
- A piece's header takes 2.4 bytes and 5 ns for each row, in pieces of 180 rows. Joining the pieces of a worker's neighboring blocks would save most of that, and would shrink the node's index too.
- Ids rise within a piece, so their differences would take fewer bits. Neighboring columns with one value could be one cell.
- On the workers, rows are now under 2% of a census of one level.
