"""A Dataset that the script has kept shows that its store was rewritten, whatever formula the call is given."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from changing_input import in_a_folder_of_its_own  # noqa: F401

import blockwork as bw


def currents(first="2021-01-29"):
    days = pd.date_range(first, periods=6)[[3, 4, 5, 0, 1, 2]]
    u = xr.DataArray(np.add.outer(100. * days.day.values, np.arange(12).reshape(4, 3)),
                     {"time": days, "lat": [60., 40, 20, 0], "x": range(3)})
    return xr.Dataset({"u": u, "v": u + 1})


def right_and_then_refused(derive, prepare, chunks, rewritten):
    currents().to_zarr("sea.zarr")
    sea = prepare(xr.open_zarr("sea.zarr", chunks=chunks))
    xr.testing.assert_allclose(bw.compute(derive(sea), processes=1), derive(prepare(currents())))
    rewritten.to_zarr("sea.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.compute(derive(sea), processes=1)


@pytest.mark.parametrize("reduce", [lambda speed: speed.groupby("time.month").mean(),
                                    lambda speed: speed.sel(time="2021-02-02", drop=True)])
def test_a_formula_of_two_variables_that_has_lost_its_dates(reduce):
    right_and_then_refused(lambda sea: reduce(np.hypot(sea.u, sea.v)), lambda sea: sea, {}, currents("2021-02-01"))


@pytest.mark.parametrize("dim", ["lat", "time"])
@pytest.mark.parametrize("derive, chunks", [
    (lambda sea, dim: sea.u, None), (lambda sea, dim: sea.u + sea.v, {}), (lambda sea, dim: sea.u.sortby(dim), {}),
    (lambda sea, dim: (sea.u + 0).sortby(dim), {}), (lambda sea, dim: sea.u[:2, :2].mean(dim), {})])
def test_the_same_labels_in_another_order(derive, chunks, dim):
    right_and_then_refused(lambda sea: derive(sea, dim), lambda sea: sea, chunks, currents().sortby(dim))


@pytest.mark.parametrize("prepare", [lambda sea: sea.sel(lat=[40, 60]), lambda sea: sea.sel(lat=slice(50, 0))])
def test_a_box_of_the_dataset_shows_that_too(prepare):
    right_and_then_refused(lambda sea: sea.u * 2, prepare, {}, currents().sortby("lat"))
