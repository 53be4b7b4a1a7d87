#!/usr/bin/env python3
"""bw.compute from maps to time series, with all the memory and with a tenth of the input's size.

    build/venv/bin/python bench/rechunk.py

The input is that of tasks.py, and BENCH_DAYS, BENCH_ROWS and BENCH_CORES change it in the same way. With the limit, the
call chooses how many workers to start. Each run's seconds, processor seconds and peak go to the standard error.
"""
import os
import shutil
import sys
import tempfile
import warnings
from pathlib import Path

import xarray as xr
from harness import SCRATCH, alternate, expect, processor_seconds, row, timed, watch_memory
from tasks import CORES, ocean

CALL = """import blockwork as bw, os, sys, xarray as xr
os.chdir(sys.argv.pop(1))
bw.compute(xr.open_zarr("sst.zarr", consolidated=False).sst, "series.zarr", {"time": -1, "lat": 30, "lon": 30})"""


def compare(folder):
    sst, peaks = ocean(folder).sst, {}
    cores, limit_mb = ",".join(map(str, sorted(os.sched_getaffinity(0))[:CORES])), sst.nbytes // 10 >> 20
    (script := folder / "call.py").write_text(CALL)

    def run(name, *options):
        shutil.rmtree(folder / "series.zarr", ignore_errors=True)
        used = processor_seconds()
        seconds, _ = timed(["taskset", "-c", cores, sys.executable, script, folder, *options],
                           watch_memory(peaks.setdefault(name, []), period_seconds=0.05))
        print(f"{name},{seconds:.2f},{processor_seconds() - used:.2f},{peaks[name][-1][0] >> 20}", file=sys.stderr)
        series = xr.open_zarr(folder / "series.zarr").sst
        expect(series.encoding["chunks"] == (len(sst), 30, 30) and series[:, -70:].equals(sst[:, -70:]), "the series")
        return seconds

    free, limited = alternate(lambda: run("free"), lambda: run("limited", f"--memory={limit_mb}M"))
    peak_bytes, processes = max(peaks["limited"])
    row("rechunking: the peak", f"{peak_bytes >> 20} MB, with {processes - 2} workers", f"{limit_mb} MB",
        peak_bytes >> 20 <= limit_mb)
    ratio = limited.worst / free.worst
    row("rechunking: the time", f"{limited}; with no limit {free}: {ratio:.2f}", "2 times", ratio <= 2)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    SCRATCH.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=SCRATCH.absolute()) as scratch:
        compare(Path(scratch))
