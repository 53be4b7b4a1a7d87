# Parquet

2027-01-08

## The problem
A census of 32 years has about 500 million rows. As a CSV that is 70 GB, which nobody can load, and one year cannot be read without the rest. One machine also had to print all of it.
We wanted a format whose pieces are finished where the rows are made, and that pandas, DuckDB and Polars open as it is.

## A library, or our own writer
| option | verdict |
| --- | --- |
| Arrow's C++ library | Debian 12 has no package of it, so every build from source would compile it. Its two shared libraries take 52 MB in pyarrow 27. Its writer also owns a whole file, whereas we join pages and row groups that other machines have made. |
| pyarrow, from Python | The census and jobs in C++ have no Python. |
| Debian's Thrift, for the footer alone | It would replace 90 lines, and add a code generator and a library to the build. |
| **Our own writer, on Zstandard and libdeflate** | Chosen. Writing flat columns is a small part of the format, and we read none of it. Three independent readers check every type in the tests. |

## Encodings
These are for one snapshot of the 3 TB census, which has 32,000 rows of 114 bytes, on a busy host. The first three rows are sums over columns that pyarrow wrote one at a time, with Zstandard at level 1.

| for each row | bytes | ns |
| --- | --- | --- |
| pyarrow, with dictionaries, as is its default | 48.8 | 530 |
| pyarrow, plain | 42.3 | 287 |
| pyarrow, with deltas for integers and byte planes for real numbers | 38.7 | 153 |
| ours, with those encodings, and Zstandard's blocks ending anywhere (three runs) | 35.7 | 171 to 185 |
| **and each plane ends a block** | 33.8 | 169 to 184 |
| the same with level 1's own search, in place of the quicker one that we use for text | 33.0 | 199 to 206 |

Our rows are of another snapshot than pyarrow's. For the same 256 row groups, written whole to a file, pyarrow needs 5.1 processor seconds for 393 MB by default, and 2.0 s for 301 MB with our encodings. Ours has 275 MB.
Dictionaries would save 4.6 bytes in `area` and `radius`, but each column on which one is tried in vain costs about 45 ns. Only words have one.

A row stands for 11,000 cells of 42 levels, which take at least 25,000 ns. So encoding is under 1% of that census, and about a tenth of one of a single level. We went no further.

## Where row groups end
They must not depend on machines or faults, and no block should wait to learn an offset. A page does not depend on its place, so the rule can use the sizes of the calls alone:
a large call is a row group, and the writer joins the pages of small ones without decoding them. A window is fixed by the plan, so the census's groups end at fixed snapshots.
Its files had the same bytes on one machine as on four with a death, but for the first, which records the command.

The threshold of 1 MiB of values is low for a row group. We chose it so that most snapshots of a single level, which have about 10,000 rows, still need no single machine.

## One file or many
| in a file system | verdict |
| --- | --- |
| One file that the writer copies together | All bytes pass through one machine, and adding a month would copy all years. |
| One file that workers write at their offsets | They would wait for a scan, and [an evicted worker could write into the published file](staged-pieces.md). |
| **A folder with a file for each row group** | Chosen. The writer makes a link for each and one rename. All three readers take the folder's path. Its [seal](seal-format.md) can be extended without reading the earlier files. |

A bucket has no rename, and a reader takes whatever objects it lists for the whole table. So there it is one object, [which the store joins](writing-in-parallel.md).

The provenance may list 11,688 inputs, so only the first file has it. That is the one row group that the writer reads. A first file without rows would spare that, but would surprise whoever looks at the head of the table.

## Dates
Every date of `noleap` is also a Gregorian one, but their differences would be a day too long across each leap day. And a column's type should not change when a `360_day` record first reaches February.
So the calendar decides, and only Gregorian dates become timestamps.

## Wrong guesses
- We expected a snapshot to come to over 2 MB, and two or three of them to fill a part of an upload. It has 1.1 MB.
- Our first empty table lacked the four bytes at the start of the file. pyarrow read it all the same, but DuckDB objected.
