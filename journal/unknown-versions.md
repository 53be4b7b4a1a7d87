# Versions of xarray and Dask that we have not tested

2027-01-08

## The problem
We translate xarray's private wrappers and Dask's layers into reads of our own, but only for [tested versions](one-route.md#versions-of-xarray-dask-and-zarr). With any other
version of those or of Zarr, xarray read the files itself, and a time mean was reported to cost seven times as much or more. The list has since been extended to the releases that pip now
installs on Python 3.13 (xarray 2026.12, Dask 2027.1 and Zarr 3.5), but the next release of any of the three would have brought that cost back.

## The options
| option | |
| --- | --- |
| Extend the list with each release, and nothing else | Users meet each release before we do. |
| Cap the versions in the package's requirements | That holds back the analyst's whole environment. |
| Trust any version that passes a few trial translations | A sample proves nothing, and a changed meaning is a wrong answer without an error. |
| Compare hashes of the private classes' source | That is a proof, but any new comment or annotation would undo it. |
| **Let the unknown version run its own wrappers and tasks, above our reader** | It is the only one that was built. |

`_backend.py` copies the stack of wrappers, and puts a `BackendArray` of ours beneath it, by the interface that xarray documents for backends. Dask's tasks then run above that,
a chunk at a time. The old translation is still tried, but it gives only the chunks' boundaries and what to read ahead, so a wrong one costs only time.
What remains private on this route is where an array lies: that a wrapper keeps the next in `.array`, and which file, group and variable the last one names. If one of those is renamed, xarray reads the file itself.

Zarr has left the gate. The engine reads its format, and takes only a store's place from the library.

## The figures
[untested_versions.py](../bench/untested_versions.py) takes a time mean of 200 MB, with xarray's true version and with a false one in turn, on four cores of a very busy host.
Each cell has the seconds with the false version, and then with the true one. The old code ran once, and the others are medians of three.

| input | before | first attempt | now |
| --- | --- | --- | --- |
| NetCDF, without Dask | 5.11, 0.76 | 0.68, 0.75 | 0.66, 0.66 |
| Zarr, with Dask | 1.36, 0.98 | 2.08, 1.12 | 0.90, 1.01 |
| a formula of NetCDF | 2.02, 0.76 | 1.85, 0.87 | 1.32, 0.71 |

We had guessed that any array would gain. But the first attempt left even a plain array of Dask to its tasks, and that was slower than before. Such an array is now read without them.
A formula, a slice or a join of Dask's arrays still runs its tasks.

`make test` runs the new route by giving xarray and Dask a false version, with a translation that is made wrong on purpose. `make test-versions` runs the real oldest and newest releases.
