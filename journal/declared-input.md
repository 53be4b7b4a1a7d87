# Input is declared and compared whole, or read once

8 January 2027.

## The problem, and how we knew

Six open wrong answers and two false refusals concerned input that changes, and each was the limit of an earlier fix. Workers logged the files that tasks and programs opened,
noted each chunk that Zarr fetched, and exchanged what they had written in four hidden merges. The script patched xarray to note the coordinates of each opening.
All of that tried to tell the job's own write from another program's, and a file that is read from one that is not. The pages of
[the writable map](bugs/an-array-that-is-open-for-writing-can-change-after-loading.md) and [the files of tasks](bugs/some-changes-to-the-files-of-tasks-go-unseen.md) show that neither can be told.
So we gave up the demand that no sound job be refused. What is not proved now needs the analyst's word.

## What is compared

| option | outcome |
| --- | --- |
| Compare a file only if a later callback may read it | A prototype kept this guess, and gave 20 where the answer was 140. |
| Add a step that reads to each Python plan, so that the engine compares | It does nothing for a job that is not re-readable, for files that the engine has inspected but xarray reads, or for C++. |
| Compare before each block's state is saved | That takes a listing for each block, and nothing is saved after the last round. |
| **Each worker compares after its last block, before each commit and at the end** | Chosen. It is the check that plans with windows had, without its condition, and with a second list for what the plan does not hold. |

It needs no round. If every worker finds the input unchanged after its own last read, then all have read one version.
The cost is one `stat` for each file, worker and commit. For 10,000 local files that took 16 to 19 ms in five runs, and a file server will take longer. Files that only the engine's reader reads are not in that list, since the reader checks what it reads.
One hidden step remains, for remote arrays of other libraries. Their listing can take a request for each chunk, so one worker makes it for all.

## Arrays from tasks of Dask

A graph says nothing of the files that `dask.delayed` reads. Up to 256 MB, the script computes the array once, its cells go into the fingerprint, and workers get a graph of those chunks in its place. A larger one needs its files in `rereadable=`.
The prototype judged a source by the name of its layer, which anyone can choose. It also missed bare arrays of Dask and a callback's `.values`. Now a source is plain only if its task holds nothing but known arrays and functions that open no file.
We keep the chunks, and not one joined array, since Dask joins them in the type of the first and would hide a chunk of another type.
The cost is that a small array's tasks run on the script's threads, and not in the workers.

A function that is mapped over known arrays is not opaque, or else every `apply_ufunc` would be. It is like a callback: a file that it opens is compared only if it is declared.

## Stores that callbacks open

One guard on Zarr's public reads refuses a store that is neither input nor scratch. The prototype passed any remote store if the job had any array, and any array of a store of which another was input.
A guard on the stores' `get` would also see metadata, but a plain write reads those too. A remote store is refused even if its URL is declared, since only the process that reads for an array of the script can tell a brief 404 from land.

## Openings by xarray

[Another rule](replaced-stores.md) has since replaced the search for other arrays that this section and the next describe.

xarray keeps no time of opening. We looked for one in its file manager, in Zarr's array and in `/proc`. Only Dask's token has the file's time, hashed with arguments that are lost.

| option | outcome |
| --- | --- |
| Patch xarray to note each opening | It changed another library on import, and missed whatever was opened earlier. |
| Refuse every file that is newer than the process | It refuses a notebook that writes a file and opens it, and every URL. To open it again would not help. |
| Guess from their spacing whether the script made the dates | This was the fallback, and it gave new cells under old dates. |
| **Accept what agrees with the file, or what another array on the same opening shows to agree** | Chosen. |

An array agrees if the file has its coordinates at the positions that it selects. If the script has regrouped or moved them, the Dataset as it was opened is the proof, so the remedy is to keep that in a variable.
Dates always count. Any other coordinate that the script has computed, such as a wrapped longitude, is its own statement and is not compared.

Our first rule accepted any dates that equalled the file's. But dates that the script has moved by a day equal those of a forecast that has moved on by a day, and so do those of a lag and of `diff`.
So computed dates prove nothing, nor does one of two slices of the same length, and a whole array on the same opening overrules a slice.
One case remains, and is no bug: a lag by exactly the step by which the store then moves, if the script has let go of what it opened. That is the same object as a slice of the new store. The same script is refused while the store stays as it was.

For a series of 500 new files, which xarray took 2.6 s to open, the comparison took 0.25 to 0.56 s, by how it was sliced. Older files are not read.

A file's own time cannot show that it is older than the process, since a folder above it may have been renamed. So each name on the way must be old too, by its own time of change or by that of its folder.

## More evidence of an opening

9 January 2027. Every second day of a new file was refused as replaced, and so were upsampled dates. We built two rules.

| rule | outcome |
| --- | --- |
| Refuse only labels that came from the files and contradict them, and otherwise read what xarray would | It accepts nearly every sound array. But it failed 12 of our cases with a replaced store: it gave new cells after `resample`, `coarsen`, `reindex`, a shift of the dates and `drop_encoding`. xarray does the same, but promise 89 says that we do not. |
| **Go on refusing what is not proved, and prove more** | Chosen, since a refusal with a remedy does less harm than a wrong answer. |

Three kinds of evidence are new.

- The translator follows [every rearrangement](translating-dask.md), so positions are known through steps and picks.
- A slice of a coordinate is a view, whose base still has all the labels that were loaded. If those are the file's, the opening is proved, whatever Dask has done to the cells. That covers lags, leads and `diff`, which we had thought could not be told from a moved forecast. So does a permutation of all the dates.
- The handle of a NetCDF-4 file still has in HDF5's cache the coordinate that xarray loaded through it, if that has up to 64 KB. We read it there, and compare it with the file.
  Our first version took an open handle with the file's inode for proof. An independent check then got new cells under old dates after `cp`, which keeps the inode.

We hoped that a coordinate's `encoding` would tell whether it was read or computed. `reindex`, `coarsen`, `ffill` and `dt.floor` all keep it.
What remains is [a store with dates of the script's own](bugs/a-new-store-with-dates-of-the-scripts-own-is-refused.md). Its refusal no longer says that the store was replaced.

## What it replaced

The watchers of tasks' files, declared paths, chunks, lengths, writable maps and openings are gone. Jobs that write to their own input now name it as scratch, and a file that changes after loading ends the job even if nobody reads it again.
