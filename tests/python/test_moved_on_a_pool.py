"""A pool accepts and refuses the same lazy arrays as the client, which alone has their stamps and handles."""

import gc
import importlib
import os
import subprocess
import sys
import time

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from refusals import must_not_raise
from test_pool_calls import machines, pool  # noqa: F401

import blockwork as bw
from blockwork._reading import _age


def publish(first, path="sst.zarr"):
    days = pd.date_range(first, periods=56)
    sea = xr.Dataset({"sst": (("time", "x"), np.outer(days.month, np.ones(4)))}, {"time": days, "x": np.arange(4.)})
    sea.to_netcdf(path) if path.endswith(".nc") else sea.to_zarr(path, mode="w")


def january(sea):
    return sea.sst.sel(time="2021-01").mean("time")


def test_the_clients_stamp_shows_that_a_store_has_moved_on():
    publish("2021-01-04")
    sea = bw.open_dataset("sst.zarr")
    assert bw.compute(january(sea)).values.tolist() == [1] * 4
    publish("2021-02-01")
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.compute(january(sea))


def while_the_call_waits(monkeypatch, change):
    run = bw._engine.run_on_pool
    monkeypatch.setattr(bw._engine, "run_on_pool", lambda *arguments: change() or run(*arguments))


def move_in_place():
    zarr.open_array("sst.zarr/time", mode="r+")[:] += 28


@pytest.mark.parametrize("move", [lambda: publish("2021-02-01"), move_in_place])
@pytest.mark.parametrize("is_old", [False, True])
def test_so_is_one_refused_that_moves_on_while_the_call_waits(monkeypatch, is_old, move):
    publish("2021-01-04")
    sea = bw.open_dataset("sst.zarr")
    if is_old:
        monkeypatch.setattr(_age, "_start_of_process", time.time)
    assert bw.compute(january(sea)).values.tolist() == [1] * 4
    while_the_call_waits(monkeypatch, move)
    with pytest.raises(bw.BadInput, match="after the call had been sent"):
        bw.compute(january(sea))


@pytest.mark.parametrize("derive", [lambda sst: sst.coarsen(x=2).mean(), lambda sst: sst.resample(time="MS").mean()])
@pytest.mark.parametrize("path", ["sst.zarr", "sst.nc"])
def test_the_script_may_change_the_coordinates_of_a_new_one(path, derive):
    publish("2021-01-04", path)
    opener = xr.open_dataset if path == "sst.nc" else bw.open_dataset  # the handle of a file remembers them
    derived = derive(opener(path, chunks={}).sst)
    gc.collect()
    xr.testing.assert_equal(bw.compute(derived), derived)


@pytest.mark.parametrize("dtype", ["u1", "bool", ">f4"])
def test_a_sharded_store_is_not_called_replaced(dtype):
    xr.Dataset({"mask": (("y", "x"), np.ones((8, 8), dtype))}).to_zarr(
        "mask.zarr", encoding={"mask": {"chunks": (4, 4), "shards": (8, 8)}})
    assert bw.reduce(xr.open_zarr("mask.zarr").mask, "sum", self_contained=True).item() == 64


def test_a_new_link_to_a_library_does_not_matter(monkeypatch, tmp_path):
    subprocess.run(["cc", "-shared", "-x", "c", os.devnull, "-o", "libsea.so"], check=True)
    (tmp_path / "linked_sea.py").write_text(
        f"import ctypes\nctypes.CDLL({str(tmp_path / 'libsea.so')!r})\ndef twice(cells): return 2 * cells")
    monkeypatch.syspath_prepend(tmp_path)
    while_the_call_waits(monkeypatch, lambda: os.link("libsea.so", "link"))
    try:
        with must_not_raise("libsea.so has changed"):
            assert bw.apply(importlib.import_module("linked_sea").twice, xr.DataArray([1.]), self_contained=True) == 2
    finally:
        del sys.modules["linked_sea"]
