"""bw.reduce, bw.histogram and bw.measure, each beside xarray with Dask and flox, or xhistogram.

    python bench/reductions.py FOLDER [--shape 2922 180 360] [--runs 3] [--only TASK ...]

It writes a plain and a deflated file to FOLDER, unless they are there. Each run is a process of its own, the two
sides take turns, and their answers are compared. Times leave out imports and opening the file. Memory is the peak of
the proportional set size of all of a run's processes.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import xarray as xr

import blockwork as bw

SEVERAL = ["mean", "std", "min", "max", "count"]
EDGES = np.linspace(-5, 35, 81)
MAP = ["lat", "lon"]


def write_input(path: Path, shape: list[int], is_deflated: bool) -> None:
    """Noise on a seasonal cycle, with land, and a fifth of the sea in square eddies."""
    random, (days, rows, columns) = np.random.default_rng(shape), shape
    day, y, x = np.ogrid[:days, :rows, :columns]
    lat = np.linspace(-80, 80, rows)
    sea = np.where(np.sin(7 * x / columns) * np.cos(5 * y / rows) > 0.4, np.nan, 1).astype("f4")
    mean = (25 * np.cos(np.radians(lat))[:, None] + 3 * np.sin(day / 58.1)).astype("f4")
    eddy = np.where((y % 20 < 9) & (x % 20 < 9), ((day * (rows // 20 + 1) + y // 20) * (columns // 20 + 1)).astype("i4")
                    + (x // 20).astype("i4"), np.int32(-1))
    cells = dict(sst=((mean + random.standard_normal(shape, "f4")) * sea).round(2), eddy=eddy)
    data = xr.Dataset({name: (["time", *MAP], one) for name, one in cells.items()},
                      dict(time=xr.date_range("1993-01-01", periods=days), lat=lat, lon=np.arange(columns)))
    deflated = dict(zlib=True, complevel=1, chunksizes=(1, rows, columns))
    data.to_netcdf(path, encoding={name: deflated for name in cells if is_deflated})


def area(data: Any) -> Any:
    return np.cos(np.radians(data.lat))


def transport(data: Any) -> Any:
    return data.eddy.astype("f4")


def by_flox(*arguments: Any, **keywords: Any) -> Any:
    return sys.modules["flox.xarray"].xarray_reduce(*arguments, **keywords)


def eddy_means_by_flox(data: Any) -> Any:
    ids = np.arange(int(data.eddy[-1].max()) + 1)
    return by_flox(data.sst, data.eddy, func="nanmean", expected_groups=ids, fill_value=np.nan).compute().dropna("eddy")


TASKS: dict[str, tuple[Callable[[Any], Any], Callable[[Any], Any]]] = {
    "climatology": (lambda d: bw.reduce(d.sst, "mean", by="time.month"), lambda d: d.sst.groupby("time.month").mean()),
    "daily-climatology": (lambda d: bw.reduce(d.sst, "mean", by="time.dayofyear"),
                          lambda d: d.sst.groupby("time.dayofyear").mean()),
    "monthly-means": (lambda d: bw.reduce(d.sst, "mean", by={"time": "MS"}),
                      lambda d: d.sst.resample(time="MS").mean()),
    "percentiles": (lambda d: bw.reduce(d.sst, "quantile", by="time.dayofyear", q=0.9),
                    lambda d: d.sst.chunk(time=-1, lat=10).groupby("time.dayofyear").quantile(0.9)),
    "median": (lambda d: bw.reduce(d.sst, "median", "time"), lambda d: d.sst.chunk(time=-1, lat=10).median("time")),
    "weighted-mean": (lambda d: bw.reduce(d.sst, "mean", MAP, weights=area(d)),
                      lambda d: d.sst.weighted(area(d)).mean(MAP)),
    "several": (lambda d: bw.reduce(d.sst, SEVERAL, "time"),
                lambda d: xr.concat([getattr(d.sst, how)("time") for how in SEVERAL], "statistic")),
    "classes": (lambda d: bw.histogram([d.sst], [EDGES], weights=transport(d), dim=["time", "lon"]),
                lambda d: sys.modules["xhistogram.xarray"].histogram(d.sst, bins=[EDGES], weights=transport(d),
                                                                     dim=["time", "lon"], block_size=None)),
    "lazy-groups": (lambda d: bw.reduce(transport(d).assign_coords(sst=d.sst), "sum", ["time", "lon"],
                                        {"sst": xr.groupers.BinGrouper(list(EDGES))}),
                    lambda d: by_flox(transport(d), d.sst, func="nansum", expected_groups=EDGES, isbin=True,
                                      dim=["time", "lon"], fill_value=np.nan, min_count=1)),
    "eddy-means": (lambda d: bw.measure(d.eddy, {"sst": d.sst}).sst_mean.dropna(), eddy_means_by_flox),
}


def run_here(path: str, task: str, side: int) -> None:
    if side:
        import flox.xarray  # noqa: F401
        import xhistogram.xarray  # noqa: F401
    data = xr.open_dataset(path)
    data = data.chunk(time=max(2**23 // data.sst[0].size, 1))  # 32 MB, which suits Dask
    before, start = sum(os.times()[:4]), time.perf_counter()
    answer = np.asarray(TASKS[task][side](data))
    print(json.dumps([time.perf_counter() - start, sum(os.times()[:4]) - before]))
    np.save(f"answer-{side}.npy", answer)


def run_apart(path: Path, task: str, side: int) -> list[float]:
    """Seconds on the clock and of the processor, and megabytes."""
    process = psutil.Popen([sys.executable, Path(__file__).absolute(), "--here", path, task, str(side)],
                           cwd=path.parent, stdout=subprocess.PIPE)
    peak_bytes = 0
    while process.poll() is None:
        try:
            peak_bytes = max(peak_bytes, sum(one.memory_full_info().pss for one in [process, *process.children(True)]))
        except psutil.Error:
            pass  # one has just ended
        time.sleep(0.1)
    return [*json.loads(process.stdout.read()), peak_bytes / 2**20]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--shape", type=int, nargs=3, default=[2922, 180, 360])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", nargs="+", choices=TASKS, default=TASKS)
    parser.add_argument("--forms", nargs="+", choices=["plain", "deflated"], default=["plain", "deflated"])
    given = parser.parse_args()
    print("input,task,seconds,processor_seconds,mb,peer_seconds,peer_processor_seconds,peer_mb")
    for form in given.forms:
        path = given.folder.absolute() / f"{form}-{'x'.join(map(str, given.shape))}.nc"
        if not path.exists():
            write_input(path, given.shape, form == "deflated")
        for task in given.only:
            for _ in range(given.runs):
                figures = [f"{figure:.2f}" for side in (0, 1) for figure in run_apart(path, task, side)]
                ours, theirs = (np.load(path.parent / f"answer-{side}.npy") for side in (0, 1))
                np.testing.assert_allclose(ours, theirs, rtol=1e-3, atol=1e-3)  # the peers sum in float32
                print(path.stem, task, *figures, sep=",", flush=True)


if __name__ == "__main__":
    run_here(sys.argv[2], sys.argv[3], int(sys.argv[4])) if sys.argv[1:2] == ["--here"] else main()
