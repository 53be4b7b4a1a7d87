"""Lists of positions in a graph of Dask, which xarray also uses to pad an array."""

import itertools

import numpy as np
import pytest
import xarray as xr

import blockwork as bw
from blockwork._reading._xarray import Files

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:The specified chunks")

DAYS = xr.date_range("2001", periods=7)


def write(path, first_day=1):
    field = xr.DataArray(np.arange(60.).reshape(4, 3, 5), {"time": DAYS[first_day:][:4]}, ("time", "y", "x"), "u")
    field.to_zarr(path, mode="w", encoding={"time": {"units": "days since 2001-01-01"}})
    return field


@pytest.mark.parametrize("chunks", [{}, {"time": 2}, {"time": 1, "x": 2}])
def test_a_list_beside_slices_gives_the_cells_that_dask_does(tmp_path, chunks):
    field = write(tmp_path / "u.zarr")
    (files := Files()).add([lazy := xr.open_zarr(tmp_path / "u.zarr", chunks=chunks).u])
    others = [slice(None), slice(None, None, -1), slice(1, None), 1]
    for key in itertools.product([[2, 0], [0, 1, 2, 3], [0, 1, -1, -1]], others, others):
        view = files.view_of(lazy[key])
        np.testing.assert_array_equal(view.read([0] * len(view.shape), view.shape), field[key], str(key))


@pytest.mark.parametrize("days", [DAYS, DAYS[1:], xr.date_range("2001", periods=13, freq="12h")])
def test_a_padded_array_is_refused_only_if_its_dates_have_moved(tmp_path, days):
    field = write(tmp_path / "u.zarr")
    padded = bw.open_dataset(tmp_path / "u.zarr").u.reindex(time=days) * 2
    xr.testing.assert_equal(bw.compute(padded, processes=1), field.reindex(time=days) * 2)
    write(tmp_path / "u.zarr", first_day=2)
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.compute(padded, processes=1)


def test_the_new_date_of_a_lone_snapshot_is_not_looked_for_in_the_padding(tmp_path):
    def write_day(day):
        xr.Dataset({"u": (("time", "x"), [[1. + day] * 3])}, {"time": DAYS[day:day + 1]}).to_zarr(store, mode="w")

    store = tmp_path / "u.zarr"
    write_day(0)
    opened = bw.open_dataset(store)
    padded = opened.u.reindex(time=DAYS) * 2
    xr.testing.assert_equal(bw.compute(padded, processes=1), padded.compute())
    del opened
    write_day(1)
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.compute(padded, processes=1)
