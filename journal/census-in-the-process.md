# `bw.census` runs in the process

## The problem

`bw.census` started `blockwork census` and read its JSON and its CSV. A Dataset that was not exactly some files was first copied to `$TMPDIR`, by one core.
We knew that this was wrong from its bugs. Many pages in [bugs/](bugs/README.md) concern the copy, the scratch catalog or the second process: signals that had to be passed on,
a directory that had to be handed over, and a watcher that served only the copy. On separate machines a Dataset in memory was refused, and a slice larger than the disk could not be used at all.

## How the plan gets into a Python job

| option | outcome |
| --- | --- |
| Declare the steps on the Python job, with the census's state in a `Slot`, as `bw.tracks` does | Not built. The plan would become a template that is compiled twice, and each block would carry a Python object for nothing. |
| Let the C++ job launch itself from the interpreter | Not built. It would need its own copy of what `Job.run` does for fingerprints, remote arrays, forks and notebooks. |
| Give the whole plan to the Python job | Chosen. A plan has already erased the type of its state, so this is one assignment. |

The keywords become the command's words, so one parser checks both. Messages go the other way, through one function that rewrites `--stagger after` as `stagger="after"`.
The alternative was a flag in every message of `libs/grids`.

## How a Dataset reaches the rules for grids

`find_model_grid` takes files, so a Dataset is described as files whose cells are *supplied* (`libs/io/supplied_file.hpp`). The description is the one that used to be written as NetCDF.

| the variable | its cells |
| --- | --- |
| in memory | are used where they lie. If its file was packed, they are packed again once, so that the census unpacks them as it would the file |
| a box of files that all store it as it remembers | are the engine's own views of those files. No Python runs in the workers |
| anything else | are computed in the workers, a box at a time, by the reader that every other call uses |

Supplied cells bypass the cache of chunks. Its threads cannot call Python, since a worker holds the GIL for life.

**What failed.** At first the 1-D coordinates did go through that cache, as a file's do. Its key is the path, the stamp and the name, and every description has the path "Dataset" and no stamp.
So the second census of a process got the latitudes of the first. The tests saw a row too few, misplaced labels and crashes. `SuppliedFile.TwoOfOneNameShareNoCoordinates` keeps that case.

The copy also saw every cell before the job, and two checks relied on that. The one for snapshots that xarray has padded now runs in the workers, and reads more only when a box has no value at all.
Whether a changed variable still fits its old packing must be decided for the whole of it. So a lazy variable that remembers a packing, and is no plain selection of files with that packing, is still read once by the script. That pass ends at the first misfit.

## The result

Without `output`, the columns are gathered with the job's result, so no machine needs a shared scratch file.
We guessed that full precision would harm nobody. But the last bit of `area` depends on the blocks, and 0.3% of the rows of a real record then differed between its NetCDF and its Zarr. The CSV's nine digits had hidden that, so the columns are rounded likewise.

The dates were at first looked up in the script's own plan. But a long record may turn to a [second plan](inspecting-late.md), and the first has only presumed its dates: a test with one file an hour late got the wrong hour.
So the words of a column now travel with its values. A machine that was not given the second plan's result also used to exit, which would now have ended the script.

The catalog's `attrs` hold the seconds of its run, so a later job whose callbacks used the catalog could not be resumed. A fingerprint now leaves those out.

An `output` of over 10 million rows comes back as a DataFrame of Dask. An xarray Dataset was the other option, but its `len` counts columns, and an old script would have printed a wrong number without any error.

`bw.open_labels` gives a repeated column -1, and not the label of the column that it repeats. A picture would look better with the label, but `bw.measure` would count those cells twice.

## Times

These are the least, the median and the greatest of three calls, in seconds, from `bench/census_in_python.py` on four cores. The host had a load of 130 on 32 cores, so differences under 0.1 s mean little.
The old and the new route ran in turn for each size. The script had xarray and the loaded Dataset in memory.

| input | 0.5 MB, old | 0.5 MB, new | 537 MB, old | 537 MB, new |
| --- | --- | --- | --- | --- |
| the command itself | 0.24 0.27 0.28 | 0.25 0.27 0.30 | 0.34 0.41 0.50 | 0.39 0.40 0.45 |
| files | 0.26 0.30 0.34 | 0.32 0.36 0.44 | 0.42 0.44 0.52 | 0.41 0.52 0.54 |
| an opened Dataset | 0.50 0.58 0.69 | 0.41 0.46 0.51 | 0.78 0.81 0.88 | 0.62 0.65 0.69 |
| a slice | 0.73 0.74 0.80 | 0.37 0.45 0.52 | 1.64 1.85 1.94 | 0.76 0.87 1.00 |
| in memory | 0.55 0.60 0.60 | 0.37 0.41 0.46 | 1.38 1.49 1.64 | 0.83 0.83 0.94 |
| computed by Dask | 0.73 0.75 0.76 | 0.45 0.60 0.63 | 1.94 2.22 2.33 | 0.99 1.19 1.56 |

A census of paths has become about 0.07 s slower. Hashing the script's code takes 0.015 s of that. We take the rest to be the forks of an interpreter, which every other call pays too, but did not measure it by itself.
Of the 0.79 s of a profiled call on the large Dataset in memory, 0.38 s was the job, 0.17 s went to opening its file again to look for lost land, and 0.08 s to looking for fill values.

## What it costs

- The engine has grown from 6.8 to 7.6 MB compressed, beside a command of 6.9 MB. So the wheel holds the census twice, for 6% of its size. A shared library would save that, but it would change how everything is linked, and we left it.
- The input of a lazy Dataset is now compared whole, as in every other call. The copy had a watcher of its own, which let a store grow meanwhile, and took a remote store with only consolidated metadata. Those now need `.load()`.
- A variable that is persisted on a cluster of Dask is fetched into memory if it has up to 256 MB, and is refused otherwise.
- A resume with other cells is refused, where the old route ran the census again.
- SIGTERM while the census inspects its input ends the script without advice, as it does anywhere between two jobs.
