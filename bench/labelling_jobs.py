"""The programs that labelling.py times: labelling_jobs.py CONTENDER FOLDER nc|zarr SNAPSHOTS.

Each finds the warm regions of a field in time and space, on 16 cores at most. It prints totals that must agree, and the
seconds since its imports were done and its cluster, if it has one, had started.
"""
import json
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import xarray as xr

ROWS, COLUMNS, CHUNKS = 720, 1440, (8, 360, 360)
SNAPSHOTS_IN_FILE = 64
ABOVE = 1.25  # standard deviations, so a tenth of the sea


def anomalies(first, count):
    """Drifting waves of many scales, with noise, a fifth of land, and the precision of a measurement."""
    def spectrum(seed):
        random = np.random.default_rng(seed)
        size = np.hypot(np.fft.fftfreq(ROWS)[:, None], np.fft.rfftfreq(COLUMNS))
        return np.exp(2j * np.pi * random.random(size.shape)) / (1 + (size * 80) ** 2), random.normal(size=size.shape)

    waves, speeds = spectrum(1)
    coast = np.fft.irfft2(spectrum(2)[0] * np.abs(waves) ** 8)
    land = coast > np.quantile(coast, 0.8)
    values = np.empty((count, ROWS, COLUMNS), "f4")
    for t in range(count):
        snapshot = np.fft.irfft2(waves * np.exp(0.15j * (first + t) * speeds))
        values[t] = np.where(land, np.nan, np.round(snapshot / snapshot.std() * 1024) / 1024)
    return xr.Dataset({"sst": (("time", "lat", "lon"), values)}, {"time": first + np.arange(count)})


def write_part(folder, storage, first):
    part = anomalies(first, SNAPSHOTS_IN_FILE)
    if storage == "nc":
        part.to_netcdf(f"{folder}/{first:05}.nc", encoding={"sst": dict(zlib=True, complevel=1, chunksizes=CHUNKS)})
    else:
        import zarr

        zarr.open_array(f"{folder}/sst.zarr/sst", mode="r+")[first:first + SNAPSHOTS_IN_FILE] = part.sst.values


def write(folder, storage, snapshots):
    if storage == "zarr":
        import dask.array

        empty = dask.array.empty((snapshots, ROWS, COLUMNS), dtype="f4", chunks=CHUNKS)
        xr.Dataset({"sst": (("time", "lat", "lon"), empty)}).to_zarr(f"{folder}/sst.zarr", compute=False)
    with ProcessPoolExecutor() as pool:
        for part in [pool.submit(write_part, folder, storage, t) for t in range(0, snapshots, SNAPSHOTS_IN_FILE)]:
            part.result()


def paths(folder, snapshots):
    return [f"{folder}/{first:05}.nc" for first in range(0, snapshots, SNAPSHOTS_IN_FILE)]


def opened(folder, storage, snapshots):
    data = xr.open_mfdataset(paths(folder, snapshots)) if storage == "nc" else xr.open_zarr(f"{folder}/sst.zarr")
    return data.sst[:snapshots]


def totals(start, cells, **others):
    return dict(seconds=time.monotonic() - start, regions=len(cells),
                squares=float((np.asarray(cells, "f8") ** 2).sum()),
                **{name: float(values.sum()) for name, values in others.items()})


def blockwork(*source):
    import blockwork as bw
    import dask.array  # noqa: F401 (xarray imports it as it opens the files)

    start = time.monotonic()
    regions = bw.label(opened(*source), above=ABOVE)
    return totals(start, regions.cells, first=regions.first_lon, sum=regions["sum"], max=regions["max"])


def cc3d(folder, storage, snapshots):
    """On one core. Its statistics are counts, boxes and centroids: it is spared those of the values."""
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    import cc3d

    start = time.monotonic()
    warm = np.empty((snapshots, ROWS, COLUMNS), bool)
    for first, path in zip(range(0, snapshots, SNAPSHOTS_IN_FILE), paths(folder, snapshots)):
        part = slice(first, first + SNAPSHOTS_IN_FILE)
        data = xr.open_dataset(path) if storage == "nc" else xr.open_zarr(f"{folder}/sst.zarr", chunks=None)
        np.greater((data.sst if storage == "nc" else data.sst[part]).values, ABOVE, out=warm[part])
    statistics = cc3d.statistics(cc3d.connected_components(warm, connectivity=6), no_slice_conversion=True)
    return totals(start, statistics["voxel_counts"][1:], first=statistics["bounding_boxes"][1:, 4].astype("i8"))


def dask_image(*source):
    """Its own measures take a pass for each region, so the statistics are a groupby in each chunk."""
    import dask
    import distributed
    import pandas as pd
    from dask_image import ndmeasure

    @dask.delayed
    def measure(labels, values):
        return pd.Series(values[labels > 0], dtype="f8").groupby(labels[labels > 0]).agg(["size", "sum", "min", "max"])

    with distributed.Client(silence_logs=50, dashboard_address=None):
        start = time.monotonic()
        sst = opened(*source).data.rechunk((SNAPSHOTS_IN_FILE, *CHUNKS[1:]))
        labels, _ = ndmeasure.label(sst > ABOVE)
        parts = dask.compute(*map(measure, labels.to_delayed().ravel(), sst.to_delayed().ravel()))
    regions = pd.concat(parts).groupby(level=0).agg({"size": "sum", "sum": "sum", "min": "min", "max": "max"})
    return totals(start, regions["size"], sum=regions["sum"], max=regions["max"])


if __name__ == "__main__":
    if sys.argv[1] != "write":
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:16])
    os.chdir(sys.argv[2])  # for the job's directory
    print(json.dumps(globals()[sys.argv[1]](sys.argv[2], sys.argv[3], int(sys.argv[4]))))
