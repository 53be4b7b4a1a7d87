"""What it costs a call if xarray or Dask is newer than `_versions.py` knows. The target is at most twice the time.

    build/venv/bin/python bench/untested_versions.py
"""

import contextlib
import functools
import tempfile
import time
import warnings
from collections.abc import Callable
from unittest import mock

import numpy as np
import xarray as xr
from harness import SCRATCH, alternate, row

import blockwork as bw

FIELDS: dict[str, Callable[[], xr.DataArray]] = {
    "NetCDF": lambda: xr.open_dataarray("sst.nc"),
    "Zarr, with Dask": lambda: xr.open_dataarray("sst.zarr", chunks={}),
    "a formula of NetCDF": lambda: xr.open_dataarray("sst.nc", chunks={}) ** 2,
}


def write_input() -> None:
    cells = np.random.default_rng().standard_normal((200, 360, 720), "f4")
    field = xr.DataArray(cells, dims=["time", "lat", "lon"], name="sst")
    packed = {"dtype": "i2", "scale_factor": np.float32(0.1), "_FillValue": -32768}
    field.to_netcdf("sst.nc", encoding={"sst": packed | {"zlib": True, "complevel": 1, "chunksizes": (1, 360, 720)}})
    field.to_zarr("sst.zarr", encoding={"sst": packed | {"chunks": (1, 360, 720)}})


def seconds_of_mean(field: xr.DataArray, expected: xr.DataArray, version: str) -> float:
    with mock.patch.object(xr, "__version__", version):
        start = time.perf_counter()
        mean = bw.reduce(field, "mean", "time")
        seconds = time.perf_counter() - start
    np.testing.assert_allclose(mean, expected, atol=1e-5)
    return seconds


def main() -> None:
    warnings.filterwarnings("ignore", "Consolidated metadata")
    SCRATCH.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder, contextlib.chdir(folder):
        write_input()
        for name, opened in FIELDS.items():
            timed = functools.partial(seconds_of_mean, opened(), opened().mean("time").compute())
            tested, untested = alternate(*(functools.partial(timed, one) for one in (xr.__version__, "2099.1.0")))
            row(f"a time mean of 200 MB, in {name}", f"{untested}, against {tested}", "twice",
                untested.median <= 2 * tested.median)


if __name__ == "__main__":
    main()
