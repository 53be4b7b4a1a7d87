"""What the tests of changed input share."""

import contextlib
import os

import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create(shards=None):
    return zarr.create_array("a.zarr", name="sst", shape=(4, 20, 30), dtype="f4", fill_value=np.nan,
                             chunks=(1, 10, 10), shards=shards, dimension_names=("time", "y", "x"))


def forecast(day):
    return xr.Dataset({"sst": (("time", "x"), np.repeat(day + np.arange(3.0), 4).reshape(3, 4))},
                      {"time": pd.date_range(f"2024-01-{day:02}", periods=3)})


def add_ten():
    zarr.open_array("a.zarr/u", mode="r+")[:] += 10


def currents():
    noise, km = np.random.default_rng(0).normal(size=(2, 8, 20, 30)), {"units": "km"}
    xr.Dataset({name: (("time", "y", "x"), values) for name, values in zip("uv", noise)},
               {"y": ("y", np.arange(20), km), "x": ("x", np.arange(30), km)}).chunk(time=1).to_zarr("a.zarr")
    return xr.open_zarr("a.zarr")


@contextlib.contextmanager
def out_of_sight():
    os.rename("a.zarr", "away")
    try:
        yield
    finally:
        os.rename("away", "a.zarr")


def in_form(form, name="a.zarr", variable="sst"):
    if form == "Zarr's own":
        cells = dask.array.from_array(zarr.open_array(f"{name}/{variable}", mode="r"), inline_array=True)
        return xr.DataArray(cells, dims=xr.open_zarr(name)[variable].dims)
    opened = xr.open_dataset(name, engine="zarr", chunks={}, inline_array=form == "inlined")
    return (dask.optimize(opened)[0] if form == "optimized" else opened)[variable]
