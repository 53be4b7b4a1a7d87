# Selecting a part of a record, and appending to a catalog

2027-01-08

## The problem
We wrote an eddy paper's analysis as a new user would. A region had to be cut into new files first. Adding a month needed a full run, or undocumented arithmetic on ids and tracks.
[The census's definition](../docs/spec/census.md#selecting) says what `--select` and `--append` now do.

## Selecting
| option | verdict |
| --- | --- |
| Cut each file's header before the grid is recognised | Not built. Which dimension is x, and which variables lie on faces, is only known afterwards |
| Wrap the census's `Source` | Not built. Its readers see the cells beyond the box, so the edge would differ from a cut file's |
| Slice the variables of the recognised model, and make a curvilinear geometry anew from the cut points | Chosen. No kernel changes, and the seam and the fold are found again as in a cut file |

A range across the seam uses the table of places that sorted boxes already had. On a deflated file of 16 chunks, the job inflated 20 for the whole and 10 for a box in its southern half.
The first version still read whole rows there, in the look for unmarked land. A test that damages every chunk outside the selection found that.

A long record's times are only presumed until a file is read. So the files on each side of a range are inspected too: dates rise, so no other file can hold a snapshot of it.

## Appending: what is stored
| option | verdict |
| --- | --- |
| The last snapshot's cells or runs | Not built. It is megabytes beside a CSV, and would make the labeller's layout a lasting format |
| Nothing; compare the last snapshot's rows | Not built. `--min-cells 5` may give the same last rows as 4, and a last snapshot without eddies leaves no row |
| [A note](../docs/spec/append-note.md) of about 400 bytes, and the last snapshot is read again | Chosen |

The job runs on the last snapshot and the new ones, counted from 0. Its ids are shifted, and a track that begins in its first snapshot takes the catalog's track for that eddy.
The rows of the snapshots that are read again must equal the catalog's. A change of cells that alters no eddy passes, rightly, since a full run would give the same rows.
The note keeps ten times, because a gap is judged by the nine steps before it. Every census of files writes one, since nobody knows at the first run that a second will come.

## Appending: how it is published
Nothing is changed in place. The writer makes an ordinary draft that begins with the earlier output, and one rename publishes it. So fencing, takeover and the keeping of displaced files apply as they were.

Three outputs need three renames. We considered a journal of intent with a rollback, which would have been a second protocol. Instead the step is idempotent: *keep the rows below an id, and add these*.
Each note says what its job went on from. The next job starts from the output that is furthest behind, and cuts back any that are ahead. A resume that finds everything published takes the same
starting point from the notes, and so has its old fingerprint. Before it publishes, a writer checks that it replaces the version that it planned from, or one with its own note. That fails the slower of two appends.

A Zarr store's seal was one hash over all of its files' checksums, so a new seal meant reading every old chunk. A Parquet folder's could only grow at its end, but its first file has the note.
Both are now [the XOR of one share for each file](seal-format.md), and the writer reads only the files that it drops. If a kept file is damaged, the new seal fails as the old one would have.
That changed format 2, which no release has. A single file's seal is the same as before.

## Figures
`bench/run.py append`, on four cores of a busy host. Each day has about 103,000 eddies. These are medians of three in seconds, with the worst in brackets; the host was busier for the shorter record.

| catalog | 15 days: whole | one day appended | 60 days: whole | one day appended | 6 days selected |
| --- | --- | --- | --- | --- | --- |
| Parquet | 1.79 (1.80) | 0.55 (0.68) | 3.61 (3.78) | 0.39 (0.41) | 0.87 (0.89) |
| Zarr | 2.12 (2.61) | 0.80 (0.83) | 4.09 (4.22) | 0.78 (0.86) | 1.00 (1.11) |
| CSV | 1.72 (1.87) | 1.26 (1.28) | 3.78 (4.16) | 2.40 (2.42) | 0.89 (0.92) |
| NetCDF | 1.95 (2.19) | 1.35 (1.38) | 4.39 (5.55) | 3.39 (3.66) | 1.10 (1.21) |

A plain census of 8 x 4 x 1200 x 1800 cells took 0.20 to 0.24 s before and 0.21 to 0.24 s after, in six alternating runs, with the same bytes.
An append still makes a link for each earlier file, and reads each Parquet footer. In a bucket the store copies every earlier byte, since only a whole object or store can be switched.

## The reader of tables
Arrow's Parquet reader would be by far our largest dependency. Ours decodes only the five encodings that our writer uses, and refuses any other writer's file by name.
Its fuzzer made 373,000 runs under ASan and UBSan without a finding.

## Wrong guesses
- We took a missing catalog for a first run. Where names cannot be exchanged, a writer may die with the catalog moved aside, and the next append would have begun a new one at the last snapshot. It now looks for that.
- We knew an output's version by its stamp. That of a Zarr store in a bucket changes with each object, so a first append failed on seeing its own chunks. A campaign of 64 kills at random moments found it. The root's ETag now counts.
- We thought it enough that a resume looks for an extended catalog as it starts. An append that published during the resume was then cut back. The look is now repeated on the very output that is about to be replaced.
- We tied labels to their catalog by its path. Labels of an earlier census to that path passed too. A random number for each census would tell them apart, but would give one census other bytes in each run. So the note has a digest of the first files' sizes and times. A Dataset in memory has no files, and is not covered.
