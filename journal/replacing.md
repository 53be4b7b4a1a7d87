# What a job may replace, and what an output records

2027-01-05

> **Replaced in part.** [Seals](seals.md) have replaced the marks, and no link is followed any more.

## The problem
Outside trials of 8436f47 lost data with status 0 in three ways. `write_field` replaced the job's own input, a library call replaced a NetCDF file that no job had written,
and a reduction to one number replaced any Zarr store. The cause was four rules in four places: the census compared paths, the library's calls compared other paths,
the Zarr writer looked for an attribute, and the Python code for small results looked for a `zarr.json`.

In a folder with the sticky bit, another account could also plant a link under the output's name, which the job followed as it published, or make the staging folder first and so choose the output.

## The rule
`objection_to_replacing` (`libs/io/output/replacing.cpp`) is asked before the job has made its directory, and again just before the rename. A folder and an object store only
describe what has the name now. Outputs that are written in one go, which are the census's map and small reductions, go through `WholeFile` and so through the same staging area and the same rule.

## How to know that a job wrote it
| option | verdict |
| --- | --- |
| A list in the job's directory, or a file beside the output | No. Every run has a new directory, and good runs are to leave nothing beside the output. |
| An extended attribute alone | No. NFS 3 and many Lustre systems have none, and `cp` drops them. |
| A fixed attribute in the file, as Zarr stores had | No. xarray copies attributes, so every file that an analyst derives from an output would pass for one. |
| **A text that depends on the output's name** | Chosen for NetCDF, Zarr and PNG. It is searched for in the first bytes, so no library parses a file that may be damaged, and the same code serves an object store. |

A CSV has no place for a mark, and running the census twice with one `-o` must work on any file system. So **its header is its mark**. That alone would refuse an analyst who
adds a column and runs again, so a CSV also gets an extended attribute where there are any. It holds the file's size, since pandas rewrites a file in place, which keeps the attribute.
An empty file may always be replaced, because scripts make one with `mktemp`.

What this gives up: an output that was edited under its own name is replaced by the next run, and so is anybody's CSV with exactly the job's header. An output that was renamed is refused.
[A later search](reviews/output-search.md) narrowed the first: an output that can be seen to have been added to now stays.

## Links and other accounts
Refusing every link would break the analyst who points `catalog.csv` at a larger disk. So a link is followed once, as the job starts, and only if it belongs to the user or to root.
From then on the job knows only the resolved name, and a link that appears there is refused.

The staging area has mode 0700, and is used only if it has the owner and the mode of a folder that the job has just made beside it as a trial. Comparing with the user's id would
fail on file systems that give all files one owner. The area's name can be predicted, so another account can still make a job refuse to start, but no more than that.

## What an output records
The command, the settings, the inputs and the version. The run options are left out of the command: they change no answer, they differ between machines, and `--ledger` may hold a
password. There is no time stamp, so two writers of one job make the same bytes.

## Wrong guesses
- The check first stood in `Output::prepare`, by which time `job.json` has been written. A user who removed the file and ran again was then told that `--dir` was in use.
- The fill value 1e20 was not the only number to be lost. `missing_value` needed the same rounding, and NetCDF's own default fill for 64-bit integers does not fit a double.
