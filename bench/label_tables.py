#!/usr/bin/env python3
"""bw.measure and bw.link on tens of millions of labels, in a Zarr store that is larger than `--memory`.

    build/venv/bin/python bench/label_tables.py --processes 4 --memory 1500M

The labels are 3 by 3 cells, and move east by a cell each day, so every row of both answers is known. It prints each
call's rows, seconds and processor seconds, and the peak memory of the script itself.
"""
import resource
import tempfile
import time

import dask.array
import numpy as np
import xarray as xr
from harness import SCRATCH

import blockwork as bw

DAYS, ROWS, COLUMNS = 256, 1000, 2000


def labels_of(days):
    y, x = np.ogrid[:ROWS, :COLUMNS]
    day = days[:, None, None]
    x = (x - day) % COLUMNS
    return np.where((y % 4 < 3) & (x % 4 < 3), (day * ROWS + y // 4 * 4) * COLUMNS + x // 4 * 4, -1)


def timed(name, call):
    def used():
        return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))

    start, before = time.monotonic(), used()
    table = call()
    print(f"{name},{len(table)},{time.monotonic() - start:.1f},{used() - before:.1f},"
          f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10}", flush=True)
    return table


SCRATCH.mkdir(parents=True, exist_ok=True)
with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
    days = dask.array.arange(DAYS, chunks=1)
    cells = days.map_blocks(labels_of, new_axis=[1, 2], chunks=(1, ROWS, COLUMNS), dtype="i8")
    with dask.config.set(num_workers=4):
        xr.DataArray(cells, dims=("time", "y", "x"), name="label").to_zarr(folder, mode="w")
    labels = xr.open_zarr(folder).label
    print("call,rows,seconds,processor_seconds,script_peak_mib")
    for gap in 0, 3:
        links = timed(f"link gap={gap}", lambda: bw.link(labels, gap=gap))
        assert len(links) == (DAYS - 1) * ROWS * COLUMNS // 16
        assert (links.next - links.id == ROWS * COLUMNS).all() and (links.overlap == 6).all() and not links.gap.any()
        del links
    table = timed("measure", lambda: bw.measure(labels, {"y": labels.y}))
    assert len(table) == DAYS * ROWS * COLUMNS // 16 and (table.cells == 9).all()
    assert (table.y_mean == table.id // COLUMNS % ROWS + 1).all()
