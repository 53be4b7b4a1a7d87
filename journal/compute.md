# Evaluating an expression once, rechunking and appending

2027-01-08

## The problem
An analyst had to write an expression through a `map_overlap` that did nothing, and could not choose the output's chunks or types. The hard case is from maps to time series,
where every chunk of the output needs a part of every chunk of the input.

## Rechunking
This design comes from ab4366e7, whose journal/compute.md has its figures under a limit on memory. Only the last option was built.

| option | against it |
| --- | --- |
| Blocks read maps, and send their parts to the owners of the series | Messages cannot be spilled, so all of the input would be in memory. |
| A store of intermediate chunks | It needs two jobs and a shared folder, and compresses everything twice. It is used only where Dask must compute whole chunks. |
| **Blocks are whole chunks of the output, and read through [the chunk cache](chunk-cache.md)** | A narrow block reads whole rows of each spilled map. |

## What needs no Dask
- `sst.groupby("time.month") - climatology` has one layer that picks each day's month. Its tasks are run on the positions, and the rest is a formula.
- In `coarsen(lat=4, lon=4).mean()`, 41% of the samples of a profile were NumPy's reductions along axes of four cells. Adding whole rows first, on slabs that stay in the cache, took the call from
  1.6 to 0.9 user seconds and from 534 to 404 MB, on 320 MB of input.
- The script computes a small result of a large input before the job, which is right for a mean that all blocks need. For a coarsened field it would leave the job nothing to do, so `compute` leaves such a result to the blocks.
  At first every call did. But a lazy climatology that is a second field would then have been computed again by each block.

## Appending
| option | verdict |
| --- | --- |
| Add chunks to the store in place, as xarray does | A reader could see half of it, a death could leave it so, and the output's seal would no longer hold. |
| Give the new store links to the old chunks | This is the quick way for Zarr in a folder. It needs the writer to adopt files that no block made, and was not built. |
| **Write the old and the new part as one output, which replaces the old** | Chosen. It works for NetCDF too, and needs only that the writer allows this one input to be replaced. It costs a copy of the whole record. |

At first, a label that the output had already was always refused. The test that resumes each guide's script then showed that no script with an append could be resumed.
Now the script compares the values, and skips the job if they are all there.

## Packing
xarray lets a value that does not fit its integer wrap around, and writes one that equals `_FillValue` as if it were absent. Both would be quiet wrong answers, so both are refused.
