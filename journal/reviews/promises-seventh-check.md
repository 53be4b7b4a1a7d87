# The promises, checked a seventh time

2027-01-07

A reviewer who wrote none of the code repeated [the sixth check](promises-sixth-check.md) on d7298b05d3913777aaef582e386fb419fbbc547f, and added loads of their own. The host had 32 cores and a load of about 85.

**Through 1,087 faults of the usual check, no job gave a wrong answer or lost a commit. But five new bugs showed when single calls to the file system failed,** three of them wrong answers. Four are fixed.

## What ran

| what | first seed | faults | outcome |
| --- | --- | --- | --- |
| `promises.sh --first all`, 52 trials | 590000 | 115 | 51 pass. The scene `memory` got no sample of its shortest job, which lives for about three; with seed 590900 it passed |
| `promises.sh`, 31 random trials | 590100 | 396 | passes |
| the campaign of the first search, 19 trials | 590300 | 257 | **fails** in 10: in nine for two documented endings that its checker does not know, and in one for [a stated cost](../bugs/wiped-stores-pass-a-changed-variable-or-a-programs-last-job.md), as a wiped machine was refused after the end |
| the audit: `trials.py`, `local_series.py` and the timed limits | 590500 | 179 and 140 | all pass; the longest stall was 18 s |
| `named_tests.py` | | | 162 pass, and 46 fail as expected |
| the 211 reproducers of the first bugs | | | 206 pass, and the same five give no verdict |
| `promises.sh` on two or three machines, with callbacks that are not deterministic, 46 trials | 593000 | 514 | passes |
| 426 random plans on real nodes, against a serial model | 591000 | 2,245 | every answer and output was right. In eight, a machine that was wiped, or shared its name with another, ended with status 1 or 2 |
| 198 such jobs, whose calls to the file system failed at random | 595000 | 24,907 failed calls | all right but one, which stayed paused, by E |
| the census, with a call of its launcher to the file system failing, in about 5,000 runs | | | C and D |

The random plans nest loops and conditions, also ones that throw dice, around every kind of merge and exchange, with windows, tables and fields.

## What showed

| | what happened | promises | state |
| --- | --- | --- | --- |
| A | [After a full disk, a resume missed a changed file](../bugs/notes-that-a-full-disk-refused-are-never-written.md) | 6, 92 | fixed |
| B | [So it did after one failed read of the notes](../bugs/unreadable-notes-pass-for-none.md) | 6, 92 | fixed |
| C | [One failed read gave status 0 and a Zarr store that cannot be opened](../bugs/a-failed-read-puts-the-seal-over-a-stores-metadata.md) | 70, 75 | fixed |
| D | [One failed write crashes the writer of NetCDF](../bugs/a-failed-write-while-netcdf-closes-crashes-the-writer.md) | 51 | open |
| E | [A failed listing hid a store for good](../bugs/a-failed-listing-hides-a-store-for-good.md) | 53, 57 | fixed |

A test of the suite then showed a sixth, which is fixed: [a machine that stood by missed a job that ended at once](../bugs/a-machine-that-stands-by-misses-a-job-that-ends-at-once.md).

These were read in the code, and not tried. The launcher syncs the notes up to half a second after a commit, so a loss of power may keep the commit without them. A damaged note is passed over.
A launcher whose disk is full as it starts does not write its own notes later. A note of the input that cannot be read counts as absent.

## Verdicts

They are for d7298b05. "Kept" means that a run put the promise to the test, often in one form only, and saw no breach.

| verdict | promises |
| --- | --- |
| **broken** by the 39 bugs that were open, and some by A to E too (28) | 6, 10, 27, 29, 32, 35, 39, 40, 45, 51, 53, 55, 60, 61, 62, 66, 71, 78, 79, 81, 86, 88, 89, 91, 92, 93, 94, 96 |
| **broken** by C or E alone (3) | 57, 70, 75 |
| kept (102) | all others |
| not checked (1) | 134 |
