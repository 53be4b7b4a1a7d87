# Reading xarray's variables with our own reader

2027-01-05

> **Replaced in part.** The translation is now used [only with versions that we have tested](one-route.md#versions-of-xarray-dask-and-zarr).

## The problem

Analysts open files with xarray, and `block.read` used to index their variable. Where blocks split compressed chunks, each
block inflated every chunk that it touched. The values must stay exactly xarray's, whose rules for types, masks and unsigned bytes
differ from the census's and change between versions.

## The options

We read eight deflated files, 2.2 GB in all with a chunk for each slice, in 4 x 4 x 4 blocks on 8 workers, so that 16 blocks share
each chunk. On a busy shared host (load about 60) we made three runs of each option alternately, by
[`bench/datasets.py`](../bench/datasets.py) at 5f0c430. All gave the same sum, to the bit. The single runs' figures were not kept.

| | seconds: median, worst | processor seconds, worst |
| --- | --- | --- |
| xarray reads, as before | 46.7, 48.4 | 179.1 |
| **xarray's variable is translated, and xarray decodes (e19a871)** | 5.8, 6.6 | 12.0 |
| `bw.open`, with no xarray at all | 4.7, 5.8 | 10.6 |

Our first idea was to replace only the array at the bottom of xarray's wrappers, and let xarray and Dask do all the rest. That
would have covered every expression. We logged the requests that reach that array, and gave it up without building it: for
`open_mfdataset`, Dask asks for a whole chunk even when a block wants two rows of it. Each chunk would have been inflated once,
but copied and decoded by all 16 blocks.

## The choice

`_xarray.py` translates the wrappers, and the layers of Dask's graph, into one `Variable` of stored values, with a list of
xarray's own decoding functions for each file. It knows slicing, transposing, joining, rechunking, and operators and ufuncs. To
learn what a layer does, it runs the tasks along the layer's edges on probes that only note how they are indexed, which depends
less on Dask's version than reading the tasks would.

This rests on private parts of two libraries. Whatever it does not recognise goes to xarray as before, so a new version should
cost speed and not correctness. The tests take xarray's own reading away for the cases that must be recognised, so they will say
when that happens. Only xarray 2026.9 and Dask 2027.1 were tried.
