"""Small scripts for scenes.py. Usage: python api_job.py NAME [run options]. Each prints what it saw, as JSON."""

import contextlib
import json
import operator
import os
import socket
import sys
import time
from concurrent import futures

import numpy as np
import xarray as xr

import blockwork as bw

THREE = {"machines": 3, "processes": 1}
name, *words = bw.arguments()


def error_of(function):
    try:
        function()
    except Exception as error:
        return type(error).__name__


def merged_by(job, value_of, combine=operator.add, **options):
    total = job.merge(value_of, combine)
    return job.run(**options).get(total)


def inheritance():
    import numba

    @numba.njit(parallel=True)
    def total(values):
        result = 0
        for i in numba.prange(len(values)):
            result += values[i]
        return result

    ours, theirs = socket.socketpair()
    theirs.send(b"reply" * 100)
    with open("bytes", "wb") as file:
        file.write(bytes(range(200)))
    file, ones = open("bytes", "rb", buffering=0), np.ones((300, 300))
    before = [int(total(np.arange(1000))), int((ones @ ones).sum())]

    def load(block):
        heard = b""
        with contextlib.suppress(OSError):
            heard = ours.recv(5)
        file.seek(10 * block.id)
        time.sleep(0.3)
        return [[len(heard), file.read(1)[0], int(total(np.arange(1000))), int((ones @ ones).sum())]]

    job = bw.Job(blocks=6)
    job.self_contained()
    job.load(load, rereadable=True)
    return {"blocks": merged_by(job, lambda state: state, **THREE, kill="m1@1"), "before": before,
            "own_offset": file.tell(), "own_reply": len(ours.recv(1000))}


def values():
    cells = np.ma.masked_equal(np.arange(12.0), 5)

    def send(state, outbox, block):
        message = np.array([block.id])
        outbox.send((block.id + 1) % 4, message)
        message[0] = -1

    job = bw.Job({"x": 12}, blocks=4)
    job.self_contained()
    job.load(lambda block: {"nans": int(np.isnan(block.read(cells)).sum())}, rereadable=True)
    job.exchange(job.grid.links(lambda id: [(id + 1) % 4]), send,
                 lambda state, inbox: state.update(got=[int(message[0]) for _, message in inbox]))
    array = job.merge_arrays(12, "f8", lambda state: cells, np.add)
    job.each(lambda state, block: state.update(writable=bool(block.get(array).flags.writeable)))
    job.write_field("masked.zarr", cells=lambda state, block: cells[block.bounds])
    states = job.merge(lambda state: [state], operator.add)
    result = job.run(**THREE, kill="m1@1")
    return {key: [state[key] for state in result.get(states)] for key in ["got", "nans", "writable"]} | {
        "merged": np.flatnonzero(np.isnan(result.get(array))).tolist(),
        "written": np.flatnonzero(np.isnan(xr.open_zarr("masked.zarr").cells.values)).tolist()}


def mistakes():
    import fsspec

    field = xr.DataArray(np.ones((8, 8)), {"y": np.arange(8), "x": np.arange(8)})
    pool, web = futures.ThreadPoolExecutor(1), fsspec.filesystem("http")
    pool.submit(int).result()

    def run(load, each=lambda state: None, **options):
        job = bw.Job(blocks=2)
        job.self_contained()
        job.load(load)
        job.each(each)
        job.run(processes=1, **options)

    def start():
        open("started", "w").close()
        return 0

    def outside_windows():
        job = bw.Job(field.sizes, blocks=(4, 1), windows=bw.Windows("y", blocks=2))
        job.self_contained()
        job.load(lambda block: block.read(field), rereadable=True)
        with job.each_window():
            job.each(lambda state: None)
        job.run(processes=1)

    def persisted():
        import distributed

        with distributed.Client(processes=False, dashboard_address=None):
            bw.reduce(2 * field.chunk({"y": 2}).persist(), "max", processes=1)

    def both(other):
        return lambda: bw.map_overlap(np.add, field, other, depth=0, output="sum.zarr", processes=1)

    errors = {what: error_of(function) for what, function in {
        "parameters": lambda: run(start, lambda state, block, third: None),
        "pool": lambda: run(start, lambda state: pool.submit(int).result(5)),
        "remote": lambda: run(start, lambda state: web.cat("http://127.0.0.1:1/")),
        "keyword": lambda: run(start, nonsense=1), "windows": outside_windows, "persisted": persisted,
        "sizes": both(field[:4]), "coordinates": both(field.assign_coords(x=field.x + 1)),
        "dimension": lambda: bw.reduce(field, "mean", "absent"),
        "throws": lambda: run(lambda: 0, lambda state: 1 // state)}.items()}
    return errors | {"started": os.path.exists("started")}


def spills():
    job = bw.Job(blocks=150)
    job.self_contained()
    job.load(lambda block: np.random.default_rng(block.id).random(1 << 19), rereadable=True)
    job.block_memory(16 << 20)
    with job.repeat(3):
        job.each(lambda cells: np.sqrt(cells + 1))
        job.merge(lambda cells: 1, max)
    return {"sum": merged_by(job, lambda cells: float(cells.sum())).hex()}


def formula():
    data = xr.open_dataset(words[0], chunks={})
    return {"max": float(bw.reduce(data.u * 2 + 1, "max"))}


def chunks():
    """Every block needs a part of every chunk. With `stall`, the first block holds its machine up."""
    if "untested" in words:
        xr.__version__ = "1999.1.0"
    u = xr.open_dataset("chunks.nc").u

    def load(block):
        time.sleep(6 * ("stall" in words and block.id == 0))
        return int(block.read(u).sum(dtype="f8"))

    job = bw.Job.like(u, blocks={"y": 3, "x": 2})
    job.self_contained()
    job.load(load, rereadable=u)
    return {"sum": merged_by(job, lambda state: state)}


def own_blocks():
    u = bw.open("chunks.nc", "u")
    job = bw.Job.like(u)
    job.self_contained()
    job.load(u)
    with job.repeat_while(lambda now: not os.path.exists("go")):
        job.each(lambda cells: time.sleep(0.02))
        job.merge(lambda cells: 1, max)
    print("blocks:", job.grid.bounds(0), file=sys.stderr, flush=True)
    return {"sum": merged_by(job, lambda cells: int(cells.sum(dtype="f8")))}


def through_xarray():
    def write(scale):
        data = xr.open_dataset("../../old.nc").drop_encoding()
        packing = {"dtype": "i2", "scale_factor": scale, "add_offset": 0.25, "_FillValue": -32767}
        data.to_netcdf("next.nc", encoding={"u": packing, "v": packing})
        os.replace("next.nc", "packed.nc")

    write(1e-3)
    data = xr.open_dataset("packed.nc")
    u = data.u.transpose(*reversed(data.u.dims))
    copy = bw.map_overlap(lambda first, second: second, data.v, u, depth=0, output="copy.zarr", **THREE, kill="m1@1")
    catalogs = [bw.census(one, **THREE) for one in ["packed.nc", data, data.compute()]]
    seen = {"values": copy.equals(data.u), "catalogs": [len(one) > 0 and one.equals(catalogs[0]) for one in catalogs]}
    stale = xr.open_dataset("packed.nc").u
    write(2e-3)
    bw.map_overlap(np.negative, xr.open_dataset("packed.nc").u, depth=0, output="copy.zarr", **THREE)
    return seen | {"replaced": error_of(lambda: bw.reduce(stale, "max", **THREE)), "lazy": error_of(copy.compute)}


def two_jobs():
    field = xr.DataArray(np.arange(64.0).reshape(8, 8), dims=["y", "x"], name="field")
    bw.map_overlap(np.negative, field, depth=0, output="first.zarr", self_contained=True)
    job = bw.Job(blocks=8)
    job.self_contained()
    job.load(lambda block: block.id, rereadable=True)
    with job.repeat_while(lambda now: not os.path.exists("go")):
        job.each(lambda state: time.sleep(0.02))
        job.merge(lambda state: 1, max)
    return {"sum": merged_by(job, lambda state: state)}


def two_readings():
    u = xr.open_dataset("chunks.nc").u
    for gate in "go1", "go2":
        job = bw.Job.like(u, blocks={"t": 12})
        job.self_contained()
        job.load(u)
        with job.repeat_while(lambda now: not os.path.exists(gate)):
            job.each(lambda cells: time.sleep(0.02))
            job.merge(lambda cells: 1, max)
        total = merged_by(job, lambda cells: int(cells.sum(dtype="f8")))
    return {"sum": total}


def model_grid():
    """reference/ has the census's bits."""
    sys.path.append(words[0])
    import census_grids

    ocean = census_grids.Ocean(census_grids.parse([words[1], "-o", "unused"]))
    with np.errstate(all="ignore"):
        wanted = np.moveaxis(list(ocean.snapshots()), 1, 0)
    model = bw.ModelGrid([words[1]])
    job = bw.Job(cells=model.shape, blocks=(2, 1, 2, 2))
    job.self_contained()
    job.load(lambda block: [(block.bounds, np.array(model.velocities(block.bounds)))], rereadable=model.paths)
    got = np.zeros_like(wanted)
    for bounds, cells in merged_by(job, lambda state: state, **THREE, kill="m1@1"):
        got[(slice(None), *bounds)] = cells
    return {"velocities": np.array_equal(got, wanted, equal_nan=True),
            "areas": np.array_equal(model.curvilinear.areas(), ocean.grid.area, equal_nan=True)}


print("saw", json.dumps(globals()[name]()))
