"""An analyst's script of the library's calls. Usage: python library_job.py PLAN.json [run options]

Each machine notes what each call gave it, so a script that is stopped and resumed notes some calls several times.
"""

import json
import os
import sys
import time

import numpy as np
import xarray as xr

import blockwork as bw

with open(sys.argv[1]) as file:
    PLAN = json.load(file)


def note(job, kind, value):
    with open(f"{PLAN['history']}/{job}-{os.getenv('AUDIT_MACHINE', 'local')}-{time.time_ns()}", "w") as file:
        print(json.dumps([time.time(), kind, value]), file=file)


def difference(cells):
    time.sleep(0.1)
    return np.roll(cells, 1, -1) - np.roll(cells, -1, -2)


u = xr.open_mfdataset(PLAN["input"], engine="zarr" if PLAN["format"] == "zarr" else "netcdf4").u
blocks = dict(zip(u.dims, [4, 1, 2, 2]))
limit = bw.quantile(u, 0.9, blocks=blocks)
note(1, "quantile", float(limit))
note(2, "reduce", bw.reduce(u, "max", u.dims[0], blocks=blocks).values.tolist())
changes = bw.map_overlap(difference, u, depth={"y": 1, "x": 1}, periodic="x", output="changes.zarr", blocks=blocks,
                         self_contained=True)
note(3, "map_overlap", changes.values.tolist())
note(4, "histogram", bw.histogram(changes, np.linspace(-0.5, 0.5, 21), blocks=blocks)[0].tolist())
note(5, "census", len(bw.census(PLAN["input"], output=PLAN["table"], smooth=PLAN["smooth"])))
regions = bw.label(u, above=limit, blocks=blocks)
note(6, "label", [regions.id.tolist(), regions.cells.tolist()])
note(7, "top", bw.top(u, 20, blocks=blocks).value.tolist())
note(7, "after", 0)
