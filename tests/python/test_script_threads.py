"""What the script computes on threads, before a job, does not corrupt the netCDF library."""

import gc
import os
import threading

import blockwork as bw
import dask.array
import netCDF4
import numpy as np
import pytest
import xarray as xr
from blockwork._reading import _opaque
from changing_input import in_a_folder_of_its_own  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def is_open(name):
    return any(os.path.realpath(f"/proc/self/fd/{one}").endswith(name) for one in os.listdir("/proc/self/fd"))


@pytest.fixture
def dropped_file():
    xr.Dataset({"depth": ("x", np.arange(5.))}).to_netcdf("mesh.nc")
    thresholds = gc.get_threshold()
    gc.set_threshold(0)  # Dask would undo gc.disable()
    assert netCDF4.Dataset("mesh.nc")["depth"][1] == 1 and is_open("mesh.nc")
    yield "mesh.nc"
    gc.set_threshold(*thresholds)


@pytest.mark.parametrize("limit", [0, 1 << 20], ids=["its mean", "the whole array"])
def test_no_thread_closes_a_netcdf_file_that_the_script_has_dropped(monkeypatch, dropped_file, limit):
    def read(day):
        if os.getpid() == script and threading.get_ident() != caller and is_open(dropped_file):
            gc.collect()
            os.makedirs("kept" if is_open(dropped_file) else "closed", exist_ok=True)
        return np.full((4, 5), float(day))

    script, caller = os.getpid(), threading.get_ident()
    monkeypatch.setattr(_opaque, "MAX_COMPUTED_BYTES", limit)
    days = [dask.array.from_delayed(dask.delayed(read)(day), (4, 5), "f8") for day in range(2)]
    sst = xr.DataArray(dask.array.stack(days), dims=("time", "y", "x"))
    assert bw.reduce(sst - sst.mean("time"), "max", processes=1, rereadable=dropped_file) == 0.5
    assert os.path.exists("kept") and not os.path.exists("closed")
