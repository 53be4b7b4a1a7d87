# Inspecting a long record's files as they are read

2027-01-08

## The problem

The census read every header before it began, and forked a confined process for each NetCDF-4 file. At 7dd1fa42, 10,000 local files took 8.5 s to start, and 100,000 had printed nothing after 75 s.
From a store, 4,000 classic files of 1 MB took 2.8 times their floor and 1.25 times their bytes, and the last check made a HEAD for each.

A plan needs the number of snapshots and their dates, since gaps end tracks and the catalog has a column of dates. One longer file shifts every later id.

## The choice: presume, verify, and have a second plan

1. **A sample.** Files whose names differ only in their digits are a *family*. We inspect about 18 of each, and the smallest and the largest. Where two of them are of one *kind*, and their times differ by exactly
   their distance times the step between two neighbors, the files between are presumed. Any other interval is cut into up to 16, and so on. So a missing day or a change of format is found in a few rounds, and monthly files are all inspected.
2. **A stretch** of presumed files is one long `FileIndex`, with predicted times and the coordinates of the file before it. The rules for joining and for grids run on it unchanged, and a presumed file costs only its name and version.
   Its files are like the shards of a Zarr array: locating a chunk inspects its file, on a thread that reads ahead, at the version that was listed. The workers of a machine share the result.
3. **Verifying** is stricter than the rules. A late file must have the model's variables, text attributes, chunks, codecs, marks of missing values and stored coordinates, the predicted times to the bit, and the stored bytes of each constant variable that
   the rules have read, such as the mask. Only its packing and its epoch may differ. No cell is given out before that, and a commit is a prefix, so every earlier file has been verified too.
4. **A second plan.** Any difference fails the callback. The launcher then reads all headers, which either refuses the file in the old words, or gives the true plan. The job keeps its fingerprint, directory and ledger. One
   compare-and-swap drops the commit and the placement, and marks the record, and a node with the first plan refuses a marked record. The simulator does not cover this step; tests with real processes do.

A confined process now serves up to 1,024 files. A crash or a refusal counts only in a fresh one. It is forked from a worker, so it first closes the worker's descriptors and unmaps the chunk cache.

| on 4 cores of a busy host | 7dd1fa42 | now |
| --- | --- | --- |
| from the listing of 100,000 objects to the first cell | | 1.45 s; 0.26 s for 1,000 |
| memory of all processes then | | 162 MB; 120 MB for 1,000 |
| HEADs for 4,000 objects | 4,000 | 0 |
| bytes fetched of those, over the floor's | 1.25 | 1.02 |

## Options that were not built

- **Dates that come late,** carried by the rows. It spares the second plan for a file with another hour, but not for a longer one, so both would be needed.
- **A second job instead of a second plan.** Under `blockwork node` a program runs one job, `--json` would print two outcomes, and a resume would fail the first job again.
- **The rules on each late file** in a dataset of two. They cost 0.8 s for a curvilinear file, and a tolerant answer would still need other chunks to be read.

## A chmod or a new hard link

Both change only a file's time of change, as does a write whose time of modification is put back. Afterwards nothing tells them apart.

| option | why not |
| --- | --- |
| a hash of the file at the start | It reads the input twice, and misses a file that was overwritten and then restored from a backup |
| a hash of every read | It cannot cover mapped cells, what callbacks read themselves, or what a dead machine had read |
| inotify | It is a watcher, and is blind on NFS and Lustre |

So a census on one host turns to its second plan, once, and computes everything again. Any other job still ends, keeps its commit, and names `resume --unchanged`. That falls short of the aim that a chmod end no job.

## Wrong guesses

- We first kept the old placement when turning to the second plan. A plan with more blocks would then have had some placed nowhere.
- We cleared the schedules of merges too. A job that slides gets them only with its first record, and so waited for ever.
- With windows that all machines enter together, the first cell of 100,000 tiny files still came after 12.7 s. The hints to read ahead spanned most of the record. Sliding windows are far shorter.
