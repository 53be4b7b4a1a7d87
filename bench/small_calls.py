"""The library's calls on 6 MB, each beside its peer. The target is at most 50 ms more than the peer takes.

    build/venv/bin/python bench/small_calls.py [--repeats 15] [CALL...]
"""

import argparse
import contextlib
import statistics
import tempfile
import time
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr
from harness import SCRATCH, row
from scipy import ndimage

import blockwork as bw

TARGET_MS = 50
EDGES = np.linspace(-1, 1, 51)


def smooth(cells: np.ndarray) -> np.ndarray:
    return ndimage.maximum_filter(cells, (1, 3, 3), mode="wrap")


def anomaly(field: xr.DataArray) -> xr.DataArray:
    return field - field.mean("time")


def written(field: xr.DataArray) -> xr.DataArray:
    field.to_zarr("theirs.zarr", mode="w")
    return xr.open_dataarray("theirs.zarr", chunks={})


def regions(field: xr.DataArray) -> np.ndarray:
    """It measures what `label` does, and returns the sizes."""
    cells = field.values
    labels, count = ndimage.label(cells > 0.2)
    inside = labels > 0
    ndimage.find_objects(labels)
    for statistic in ndimage.sum_labels, ndimage.minimum, ndimage.maximum:
        statistic(cells[inside], labels[inside], np.arange(1, count + 1))
    return np.bincount(labels[inside])[1:]


Call = Callable[[xr.DataArray], Any]
CALLS: dict[str, tuple[Call, Call]] = {
    "mean": (lambda a: bw.reduce(a, "mean", "time"), lambda a: a.mean("time").compute()),
    "climatology": (lambda a: bw.reduce(a, "mean", "time", by="time.month"),
                    lambda a: a.groupby("time.month").mean().compute()),
    "quantile": (lambda a: bw.quantile(a, 0.9), lambda a: np.nanquantile(a.values, 0.9)),
    "histogram": (lambda a: bw.histogram(a, EDGES)[0], lambda a: np.histogram(a.values, EDGES)[0]),
    "top": (lambda a: bw.top(a, 10)["value"], lambda a: np.sort(np.partition(a.values, -10, None)[-10:])[::-1]),
    "label": (lambda a: bw.label(a, above=0.2)["cells"], regions),
    "apply": (lambda a: bw.apply(anomaly, a, whole="time"), lambda a: anomaly(a).compute()),
    "compute": (lambda a: bw.compute(2 * a, output="ours.zarr"), lambda a: written(2 * a)),
    "map_overlap": (lambda a: bw.map_overlap(smooth, a, depth={"time": 0, "lat": 1, "lon": 1},
                                             periodic=["lat", "lon"], output="ours.zarr"),
                    lambda a: written(a.copy(data=smooth(a.values)))),
}


def inputs() -> dict[str, xr.DataArray]:
    cells = 5 * ndimage.gaussian_filter(np.random.default_rng().standard_normal((92, 90, 180), "f4"), 2)
    field = xr.DataArray(cells, {"time": xr.date_range("2001", periods=92), "lat": np.arange(-89.0, 90, 2),
                                 "lon": np.arange(0.0, 360, 2)}, name="sst")
    field.to_netcdf("sst.nc")
    field.to_zarr("sst.zarr")
    return {"memory": field, "NetCDF": xr.open_dataarray("sst.nc", chunks={}),
            "Zarr": xr.open_dataarray("sst.zarr", chunks={})}


def compare(what: str, calls: tuple[Call, Call], field: xr.DataArray, repeats: int) -> None:
    """The two take turns, so that both meet the same load. Checking the answer warms them up."""
    np.testing.assert_allclose(calls[0](field), calls[1](field), atol=1e-5)
    ours: list[float] = []
    theirs: list[float] = []
    for _ in range(repeats):
        for call, times in zip(calls, (ours, theirs)):
            start = time.perf_counter()
            call(field)
            times.append(1000 * (time.perf_counter() - start))
    row(what, ", against ".join(f"{statistics.median(times):.0f} ms ({min(times):.0f} to {max(times):.0f})"
                                for times in (ours, theirs)),
        f"{TARGET_MS} ms more", statistics.median(ours) - statistics.median(theirs) <= TARGET_MS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("calls", nargs="*", default=list(CALLS))
    options = parser.parse_args(bw.arguments())
    warnings.filterwarnings("ignore", "Consolidated metadata")
    SCRATCH.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder, contextlib.chdir(folder):
        for source, field in inputs().items():
            for name in options.calls:
                compare(f"`{name}` of 6 MB in {source}", CALLS[name], field, options.repeats)


if __name__ == "__main__":
    main()
