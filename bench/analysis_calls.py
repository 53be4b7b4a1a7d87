"""One analysis, with the library or with xarray on Dask. analyses.py runs this, and counts the lines of each.

    analysis_calls.py write PATH CHUNKS DAYS
    analysis_calls.py blockwork|dask ANALYSIS PATH OUTPUT WORKERS

It prints the seconds from opening the input to having the answer, and some numbers of that answer.
Dask's cluster is started before the clock is, while the library starts its workers in each call.
"""
import concurrent.futures
import json
import sys
import time
import warnings
import zlib

import numpy as np
import xarray as xr

FRACTIONS = [0.01, 0.5, 0.99]
MAP = 720, 1440


def fronts(sst):
    south_north, west_east = np.gradient(sst, axis=(1, 2))
    return np.sqrt(south_north**2 + west_east**2)


class Blockwork:
    def __init__(self, workers):
        import blockwork

        self.bw, self.options = blockwork, dict(processes=workers)

    def open(self, path):
        return xr.open_dataset(path).sst

    def mean(self, sst, output):
        return self.bw.reduce(sst, "mean", "time", **self.options)

    def climatology(self, sst, output):
        return self.bw.reduce(sst, "mean", "time", by="time.month", **self.options)

    def spread(self, sst, output):
        return self.bw.reduce(sst, "std", ["lat", "lon"], **self.options)

    def quantile(self, sst, output):
        return self.bw.quantile(sst, FRACTIONS, **self.options)

    def fronts(self, sst, output):
        return self.bw.map_overlap(fronts, sst, depth={"time": 0, "lat": 1, "lon": 1}, periodic="lon",
                                   output=output, **self.options)


class Dask:
    def __init__(self, workers):
        import flox  # noqa: F401 (xarray uses it if it is there)
        from dask.distributed import Client

        # With a process for each core, HDF5's lock holds nothing up.
        self.client = Client(n_workers=workers, threads_per_worker=1, memory_limit=None, dashboard_address=None)
        self.client.run(lambda: import_lazy_modules() or __import__("flox") and None)

    def open(self, path):
        import dask

        with dask.config.set({"array.chunk-size": "32MiB"}):  # of whole chunks of the file
            return xr.open_dataset(path, chunks="auto").sst

    def mean(self, sst, output):
        return sst.mean("time", dtype="f8").compute()

    def climatology(self, sst, output):
        return sst.groupby("time.month").mean(dtype="f8").compute()

    def spread(self, sst, output):
        return sst.std(["lat", "lon"], dtype="f8").compute()

    def quantile(self, sst, output):
        # xarray's own would join all cells in one chunk, and Dask's percentile is not exact. So this
        # counts the values by their first 20 bits, and then fetches those in the bins that matter.
        import dask.bag

        def bins(chunk):
            return (chunk[~np.isnan(chunk)].view("u4") >> 12).view("i4")  # every value is positive

        chunks = sst.data.to_delayed().ravel()
        counts = dask.bag.from_delayed([dask.delayed(lambda c: [np.bincount(bins(c), minlength=1 << 19)])(chunk)
                                        for chunk in chunks]).fold(np.add).compute()
        places = np.multiply(FRACTIONS, counts.sum() - 1)
        wanted = np.unique(np.searchsorted(counts.cumsum(), [np.floor(places), np.ceil(places)], "right"))
        pick = dask.delayed(lambda chunk: chunk[np.isin(chunk.view("u4") >> 12, wanted.astype("u4"), kind="sort")])
        near = np.sort(np.concatenate(dask.compute(*map(pick, chunks))))
        ranks = np.concatenate([np.arange(counts[:one].sum(), counts[:one + 1].sum()) for one in wanted])
        return np.interp(places, ranks, near)

    def fronts(self, sst, output):
        from zarr.codecs import BloscCodec

        cells = sst.data.map_overlap(fronts, depth=(0, 1, 1), boundary=(np.nan, np.nan, "periodic"), dtype="f4")
        result = sst.copy(data=cells)
        result.drop_encoding().rename("result").to_zarr(output, mode="w", encoding={"result": dict(
            compressors=BloscCodec(cname="zstd", clevel=1, shuffle="shuffle", blocksize=1 << 19))})  # as the library
        return xr.open_dataarray(output)


def write(path, chunks, days):
    """Temperatures in kelvin, with seasons, drifting eddies, noise and land."""
    import h5py
    import zarr
    from scipy import ndimage

    random = np.random.default_rng(1)
    eddies, coast = (ndimage.gaussian_filter(random.normal(size=MAP), width, mode="wrap") for width in (6, 40))
    latitude = np.linspace(-1.5, 1.5, MAP[0])[:, None]
    base = np.where(coast > np.quantile(coast, 0.75), np.nan, 273 + 28 * np.cos(latitude))
    sst = np.empty((days, *MAP), "f4")

    def fill(day):
        noise = 0.05 * np.random.default_rng(day).standard_normal(MAP, "f4")
        sst[day] = base + 3 * latitude * np.sin(day / 58.1) + 30 * np.roll(eddies, day, 1) + noise

    chunks = tuple(map(min, chunks, sst.shape))
    corners = [np.multiply(at, chunks) for at in np.ndindex(*(-(-np.array(sst.shape) // chunks)))]
    axes = {"time": xr.date_range("2000-01-01", periods=days), "lat": latitude[:, 0], "lon": np.arange(MAP[1]) / 4}
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(fill, range(days)))
        empty = xr.DataArray(sst, axes, name="sst").chunk(chunks)
        if path.endswith(".zarr"):
            empty.to_zarr(path, mode="w", compute=False)
            array = zarr.open_array(f"{path}/sst")
            return list(pool.map(lambda at: array.__setitem__(box := tuple(map(slice, at, at + chunks)), sst[box]),
                                 corners))
        empty.to_netcdf(path, compute=False, encoding={"sst": dict(zlib=True, complevel=1, chunksizes=chunks)})
        xr.backends.file_manager.FILE_CACHE.clear()

        def deflated(at):
            part = sst[tuple(map(slice, at, at + chunks))]
            part = np.pad(part, [(0, whole - has) for whole, has in zip(chunks, part.shape)])
            return zlib.compress(np.ascontiguousarray(part.view("u1").reshape(-1, 4).T), 1)

        with h5py.File(path, "r+") as file:
            for at, stored in zip(corners, pool.map(deflated, corners)):
                file["sst"].id.write_direct_chunk(tuple(at), stored)


def import_lazy_modules():
    for name in "dask.array", "netCDF4", "zarr":
        __import__(name)
    xr.backends.list_engines()


def analyse(system, analysis, path, output, workers):
    calls = {"blockwork": Blockwork, "dask": Dask}[system](int(workers))
    import_lazy_modules()
    start = time.monotonic()
    answer = getattr(calls, analysis)(calls.open(path), output)
    seconds = time.monotonic() - start
    sample = np.asarray(answer[::97] if analysis == "fronts" else answer, float)
    print(json.dumps({"seconds": seconds, "answer": [np.nanmean(sample), np.nanstd(sample), np.isnan(sample).mean()]}))
    if system == "dask":
        calls.client.shutdown()


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    if sys.argv[1] == "write":
        write(sys.argv[2], tuple(map(int, sys.argv[3].split(","))), int(sys.argv[4]))
    else:
        analyse(*sys.argv[1:6])
