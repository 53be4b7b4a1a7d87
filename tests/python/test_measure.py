"""bw.measure, against pandas."""

import json

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import blockwork as bw
from blockwork._calls import _long_records
from random_fields import random_blocks, random_field, stored

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


def by_pandas(labels, fields, weights=None):
    cells = xr.Dataset({"id": labels, "weight": 1.0 if weights is None else weights}
                       | {name: one.astype("f8") for name, one in fields.items()}).to_dataframe()
    cells = cells[cells.id >= 0].astype({"id": "i8"}).reset_index(drop=True)
    table = cells.groupby("id").size().to_frame("cells")
    for name in fields:
        table[f"{name}_sum"] = (cells[name] * cells.weight).groupby(cells.id).sum()
        table[f"{name}_mean"] = table[f"{name}_sum"] / cells.weight.where(cells[name].notna()).groupby(cells.id).sum()
        table[[f"{name}_min", f"{name}_max"]] = cells.groupby("id")[name].agg(["min", "max"])
    return table.reset_index()


@pytest.mark.parametrize("seed", range(12))
def test_random_labels(tmp_path, seed):
    random = np.random.default_rng(seed)
    field = random_field(random)
    ids = [np.array([-1, -5, 0, 3, 2**62 + 1, 2**62]), np.array([np.nan, -1, 0, 7, 9]), np.arange(-9, 300, dtype="i2")]
    labels = field.copy(data=random.choice(ids[seed % 3], field.shape))
    if seed % 2 and field.ndim > 1:
        labels = labels.isel({field.dims[0]: 0}, drop=True)
    weights = None if seed % 4 < 2 else field.copy(data=random.choice([0, 0.5, 2, np.nan], field.shape))
    fields = {"a": field, "b": field.copy(data=random.normal(size=field.shape)).T}
    found = bw.measure(labels, fields | {"a": stored(random, field, tmp_path / "in")}, weights,
                       blocks=random_blocks(random, field), processes=2)
    pd.testing.assert_frame_equal(found, by_pandas(labels, fields, weights), rtol=1e-9)


@pytest.mark.parametrize("blocks", [None, {"time": 4, "lon": 3}], ids=["sliding", "in one go"])
def test_what_label_wrote_is_measured_through_a_death(tmp_path, monkeypatch, capfd, blocks):
    monkeypatch.setattr(_long_records, "WINDOW_CELLS", 500)
    sst = xr.DataArray(np.random.default_rng(0).normal(size=(40, 20, 30)), dims=("time", "lat", "lon"))
    regions = bw.label(sst, above=1, output=tmp_path / "labels.zarr", processes=2)
    labels = xr.open_zarr(tmp_path / "labels.zarr").label
    found = bw.measure(labels, sst.to_dataset(name="sst"), blocks=blocks, machines=3, processes=1, kill="m0@0",
                       json=True)
    assert json.loads(capfd.readouterr().out)["recoveries"] > 0
    assert found.equals(bw.measure(labels, {"sst": sst}, blocks=blocks, processes=2))
    np.testing.assert_allclose(found.drop(columns="sst_mean"), regions[["id", "cells", "sum", "min", "max"]], 1e-12)


def test_the_dimensions_of_a_census_are_matched_by_their_coordinates():
    labels = xr.DataArray([[4, np.nan], [4, 6]], {"j": [0, 1], "i": [0, 1], "y": ("j", [5., 6]), "x": ("i", [8., 9])},
                          ("j", "i"))
    sst = xr.DataArray([[1, 2], [3, 4]], {"lon": [8., 9], "lat": [5., 6]})
    assert bw.measure(labels, {"sst": sst}, processes=1).sst_sum.tolist() == [3, 4]
    assert bw.measure(labels, {"sst": sst[:, ::-1]}, processes=1).sst_sum.tolist() == [3, 4]


def test_no_labels_give_no_rows():
    found = bw.measure(xr.DataArray([-1, -1]), {"a": xr.DataArray([1, 2])}, processes=1)
    assert found.shape == (0, 6) and found.id.dtype == "i8"


@pytest.mark.parametrize("labels, fields, message", [
    ([1.5, 2], {}, "whole"), ([1, 2], [xr.DataArray([1, 2], dims="x")], "a name for each field"),
    ([1, 2], {"a": xr.DataArray([1, 2], dims="y")}, "different dimensions")])
def test_a_mistake_is_refused(labels, fields, message):
    with pytest.raises(bw.BadInput, match=message):
        bw.measure(xr.DataArray(labels, dims="x"), fields, processes=1)
