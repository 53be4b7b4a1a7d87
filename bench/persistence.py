#!/usr/bin/env python3
"""The merge tree of a noisy 512^3 field on 16 cores, from deflated NetCDF and from Zarr, beside GUDHI.

Run it with the Python of `make venv`. GUDHI takes minutes and tens of gigabytes at that size, so it is
timed on the cube of side BENCH_GUDHI_SIDE (256), where the two diagrams are also compared.
"""
import os
import statistics
import sys
import tempfile
import time

import blockwork as bw
import gudhi
import numpy as np
import xarray as xr
from harness import REPEATS, SCRATCH

SIDE, TARGET_SECONDS = 512, 4


def noisy_field(side, noise):
    """Smooth hills with white noise on them."""
    z, y, x = np.ogrid[:side, :side, :side]
    hills = (np.sin(z / 11) * np.cos(y / 13)).astype("f4") + (np.sin(x / 17) * np.cos(y / 7 + 1)).astype("f4")
    values = hills + noise * np.random.default_rng(side).standard_normal(hills.shape, "f4")
    return xr.DataArray(values, dims=["z", "y", "x"], name="h")


def timed(call):
    start = time.perf_counter()
    return call(), time.perf_counter() - start


def pairs_of(field):
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        return bw.persistence(field, of="minima", dir=folder)


def from_files():
    for noise in 0.05, 10:
        field = noisy_field(SIDE, noise)
        field.to_netcdf(SCRATCH / "noisy.nc", encoding={"h": {"zlib": True, "complevel": 1}})
        field.to_zarr(SCRATCH / "noisy.zarr", mode="w", encoding={"h": {"chunks": (16, 256, 256)}}, consolidated=False)
        expected = pairs_of(field)
        for name, how in ("noisy.nc", {}), ("noisy.zarr", {"engine": "zarr", "consolidated": False}):
            seconds = []
            for _ in range(REPEATS):
                pairs, took = timed(lambda: pairs_of(xr.open_dataarray(SCRATCH / name, **how)))
                assert pairs.equals(expected)
                seconds.append(took)
                print(f"{name},{noise},{len(pairs)},{took:.2f}", file=sys.stderr)
            verdict = "met" if max(seconds) <= TARGET_SECONDS else "MISSED"
            print(f"| persistence of {name}, {len(pairs):,} pairs | {statistics.median(seconds):.2f} s, worst "
                  f"{max(seconds):.2f} | {TARGET_SECONDS} s | {verdict} |", flush=True)


def beside_gudhi():
    side = int(os.environ.get("BENCH_GUDHI_SIDE", 256))
    field = noisy_field(side, 0.05)
    pairs, ours = timed(lambda: pairs_of(field))
    cubes, building = timed(lambda: gudhi.CubicalComplex(vertices=field.values))
    _, computing = timed(cubes.compute_persistence)
    assert sorted(zip(pairs.birth, pairs.death)) == sorted(map(tuple, cubes.persistence_intervals_in_dimension(0)))
    print(f"| the same at {side}^3, and GUDHI on one core, which also finds the higher dimensions | {ours:.2f} s, "
          f"{building + computing:.1f} s | | same diagram |")


if __name__ == "__main__":
    SCRATCH.mkdir(parents=True, exist_ok=True)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:16])
    from_files()
    beside_gudhi()
