# A store that was replaced after xarray opened it

2027-01-09

## The problem
xarray loads coordinates as it opens a store, and reads cells later. If a forecast replaces the store in between, new cells get old dates. xarray keeps no time of the opening.
[The earlier rule](declared-input.md#openings-by-xarray) searched the process for any array that remembered the dates, and accepted the store if none contradicted it. So it
[gave a wrong answer](bugs/a-replaced-store-passes-if-nothing-remembers-its-dates.md) once the dates had been reduced away, and the outcome depended on which variables the script happened to keep.

## The rule
Each coordinate of each file beneath an array needs a proof. Without one, the call is refused, and names `bw.open_dataset`.

| proof | what is compared |
| --- | --- |
| age | The file's time of change, and those of the names on the way to it, with the start of the process. For a URL, the server's `Last-Modified` with its own `Date`. That is asked last, and not if the array's labels contradict the store's. |
| a stamp | A hash of the coordinate as `bw.open_dataset` found it, as a call wrote it, or as a pool's client saw it; or a file's ETag. Snapshots that were appended since do not count. |
| the array | Its coordinate has an encoding, and so was read from a file. Either it, or the array of which it is a slice, is all of the stored labels, and nothing has permuted the cells. Or the array takes known positions of the file, and has the labels of just those. |
| a NetCDF-4 handle | The coordinate that xarray loaded is still in HDF5's cache, and equals the file's. |

An array that proves a whole coordinate stamps its opening, so that the other arrays of the call, and of later calls, need no proof of their own.

## Options and wrong guesses
| option | outcome |
| --- | --- |
| Only age and stamps | It refuses the quick start in a notebook, and any script that writes a file and opens it. |
| Accept only whole coordinates | It refuses `sst.sel(time="2020")`. A selection can be compared exactly, so it stays. |
| Accept any labels that equal the store's | `sortby("lat")` then passes for a store that was written again in that order, with its rows upside down. So a permutation in the graph demands the comparison by position. |
| Accept a `roll`, since it mostly leaves the labels alone | The graph is the same with `roll_coords=True`, and that [gave a wrong answer](bugs/a-rolled-or-reversed-array-passes-for-a-rewritten-store.md). To refuse every roll broke promise 208, so labels must be monotonic. That [misses a seam which a roll mends](bugs/a-roll-that-mends-a-seam-passes-for-a-rewritten-store.md). |
| Drop the handle's proof too | Not done. It is exact, takes 20 lines, and spares most NetCDF files the new function. |

The kept Dataset had hidden two faults in the test of age. A file that was written less than a second before the script counted as new, so `cdo ... && python analysis.py` would have been refused by chance. That margin now applies only to times in whole seconds.
And a folder counted as renamed once something had been written both in it and beside it. A folder's earliest known time is now kept by its inode, and that of the working folder is taken on import.

## What it rests on
A web server must give a replaced file a new `Last-Modified`, as HTTP says. One that serves a folder into which an older file has been renamed does not, and an array that has lost its dates then passes. `bw.open_dataset` does not depend on that.
Labels that the script has made, and that equal those of the replacing store at the very positions that it reads, pass too. The result is then that of the new store, with its true labels.

We did not measure the time of the comparison again. `bw.open_dataset` reads each coordinate once more, but the maps of coordinates only from new or remote files.
