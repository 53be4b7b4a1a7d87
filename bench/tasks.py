#!/usr/bin/env python3
"""The tasks of examples/python/from_xarray.py, beside xarray with Dask distributed and flox on as many cores.

    build/venv/bin/python bench/tasks.py [TASK ...]

Each variable has 3.4 GB, in maps of Zarr that take over 2 GB compressed. BENCH_DAYS, BENCH_ROWS and BENCH_CORES change
that. The clock runs from opening the input to having the answer. Dask's cluster is started before the clock is, while
the library starts its workers in each call. Each run's seconds and processor seconds go to the standard error.
"""
import os
import pickle
import shutil
import statistics
import sys
import tempfile
import time
import warnings
from pathlib import Path

import psutil
from harness import ROOT, SCRATCH, alternate, row, timed

import blockwork as bw

sys.path.append(str(ROOT / "tests/python"))
import xarray_tasks as tasks  # noqa: E402

CORES = int(os.environ.get("BENCH_CORES", 16))
DAYS, ROWS = int(os.environ.get("BENCH_DAYS", 1461)), int(os.environ.get("BENCH_ROWS", 540))
SIDES = "blockwork", "xarray"


def ocean(folder):
    """Dask does best with several maps in a task."""
    return tasks.Ocean(folder, DAYS, ROWS, days_per_chunk=1, days_per_task=20)


def processor_seconds():
    """Of this process and all below it, whether they run or have ended."""
    return sum(sum(one.cpu_times()[:4]) for one in [psutil.Process(), *psutil.Process().children(recursive=True)])


def import_lazy_modules():
    import flox  # noqa: F401 (xarray uses it if it is there)
    import zarr  # noqa: F401


def one_statistic(data, out):
    return bw.reduce(data.sst, "mean", "time")


def run_one(task, side, folder):
    """In a process of its own, whose command line also has the library's run options."""
    os.chdir(folder)
    function = one_statistic if side == "one" else tasks.function_of(task, side)
    if side == "xarray":
        from dask.distributed import Client

        client = Client(n_workers=CORES, threads_per_worker=1, memory_limit=None, dashboard_address=None)
        client.run(import_lazy_modules)
    import_lazy_modules()
    start, used = time.monotonic(), processor_seconds()
    returned = function(ocean(folder), out := Path(folder, f"{side}.zarr"))
    print(time.monotonic() - start, processor_seconds() - used)
    Path(f"{side}.pickle").write_bytes(pickle.dumps(None if out.exists() else returned))


def compare(task, folder):
    """Prints a row, and returns the worst of our times over the worst of Dask's."""
    cores, used = ",".join(map(str, sorted(os.sched_getaffinity(0))[:CORES])), {}

    def run(side):
        shutil.rmtree(folder / f"{side}.zarr", ignore_errors=True)
        out = timed(["taskset", "-c", cores, sys.executable, Path(__file__).resolve(), "run", task, side, folder,
                     f"--processes={CORES}"])[1]
        seconds, used[side] = map(float, out.split()[-2:])
        print(f"{task},{side},{seconds:.2f},{used[side]:.2f}", file=sys.stderr)
        return seconds

    for name in tasks.variables_of(task):
        getattr(ocean(folder), name)
    ours, dask = alternate(*(lambda side=side: run(side) for side in SIDES))
    tasks.assert_same(*(tasks.answer_of(pickle.loads((folder / f"{side}.pickle").read_bytes()), folder / f"{side}.zarr")
                        for side in SIDES))
    for side in SIDES:
        shutil.rmtree(folder / f"{side}.zarr", ignore_errors=True)
    ratio = ours.worst / dask.worst
    row(task.replace("_", " "), f"{ours}, {used['blockwork']:.0f} processor s; Dask {dask}, {used['xarray']:.0f} "
        f"processor s: {ratio:.2f}", "0.5 of Dask's time", ratio <= 0.5)
    if task == "several_statistics":
        seven, one = alternate(lambda: run("blockwork"), lambda: run("one"))
        row("seven statistics over one", f"{seven} over {one}: {seven.worst / one.worst:.2f}", "1.5",
            seven.worst <= 1.5 * one.worst)
    return ratio


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    if sys.argv[1:2] == ["run"]:
        run_one(*sys.argv[2:5])
    else:
        SCRATCH.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=SCRATCH.absolute()) as scratch:
            median = statistics.median([compare(task, Path(scratch)) for task in sys.argv[1:] or tasks.TASKS])
        row("the median task", f"{median:.2f}", "0.25 of Dask's time", median <= 0.25)
