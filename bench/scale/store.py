"""store.py BUNDLE FOLDER T,Z,Y,X HOST,HOST,... INDEX: makes this server's share of the files, and serves them.

Each is one snapshot, deflated, with a chunk for each level. Files that an earlier run has made are kept.
"""
import os
import signal
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import netCDF4

import loads

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/cluster"))
from object_store import ObjectStore  # noqa: E402


def deflate(source, target):
    with netCDF4.Dataset(source) as given, netCDF4.Dataset(target, "w") as made:
        given.set_auto_maskandscale(False)
        made.setncatts(given.__dict__)
        for name, dimension in given.dimensions.items():
            made.createDimension(name, len(dimension))
        for name, variable in given.variables.items():
            attributes, is_field = variable.__dict__, variable.ndim == 4
            storage = dict(zlib=True, complevel=1, chunksizes=(1, 1, *variable.shape[2:])) if is_field else {}
            copy = made.createVariable(name, variable.dtype, variable.dimensions,
                                       fill_value=attributes.pop("_FillValue", None), **storage)
            copy.setncatts(attributes)
            copy.set_auto_maskandscale(False)
            for part in [(0, level) for level in range(variable.shape[1])] if is_field else [...]:
                copy[part] = variable[part]


def make(day):
    plain, path = folder / f"plain{day}.nc", folder / f"day{day:04}.nc"
    subprocess.run([Path(bundle, "bin/blockwork"), "synth", shape, "--snapshots", f"{day}:{day + 1}", "-o", plain],
                   check=True)
    deflate(plain, path)
    plain.unlink()
    return path


bundle, folder, shape, servers, index = sys.argv[1], Path(sys.argv[2]), sys.argv[3], sys.argv[4].split(","), sys.argv[5]
folder /= shape
with ObjectStore(folder, host=servers[int(index)], port=loads.STORE_PORT) as store:
    store.make_public()
    there = store.list()
    days = [day for day in range(int(index), int(shape.split(",")[0]), len(servers))
            if f"s3://bucket/day{day:04}.nc" not in there]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for path in pool.map(make, days):
            store.upload(path)
            path.unlink()
    print("serving", flush=True)
    signal.pause()
