"""A store that was rewritten is refused, whatever formula the call is given."""

import contextlib
import gc
import os

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from changing_input import in_a_folder_of_its_own  # noqa: F401

import blockwork as bw
from blockwork._reading import _age


def currents(first="2021-01-29"):
    days = pd.date_range(first, periods=6)[[3, 4, 5, 0, 1, 2]]
    u = xr.DataArray(np.add.outer(100. * days.day.values, np.arange(12).reshape(4, 3)),
                     {"time": days, "lat": [60., 40, 20, 0], "x": range(3)})
    return xr.Dataset({"u": u, "v": u + 1})


def right_and_then_refused(derive, prepare, chunks, rewritten):
    """What xarray has opened is given to no call beforehand, since a call that proves an opening also stamps it."""
    currents().to_zarr("sea.zarr")
    sea, of_xarray = (prepare(opener("sea.zarr", chunks=chunks)) for opener in (bw.open_dataset, xr.open_zarr))
    xr.testing.assert_allclose(bw.compute(derive(sea), processes=1), derive(prepare(currents())))
    rewritten.to_zarr("sea.zarr", mode="w")
    for opened in sea, of_xarray:
        with pytest.raises(bw.BadInput, match="was replaced"):
            bw.compute(derive(opened), processes=1)


@pytest.mark.parametrize("reduce", [lambda speed: speed.groupby("time.month").mean(),
                                    lambda speed: speed.sel(time="2021-02-02", drop=True)])
def test_a_formula_of_two_variables_that_has_lost_its_dates(reduce):
    right_and_then_refused(lambda sea: reduce(np.hypot(sea.u, sea.v)), lambda sea: sea, {}, currents("2021-02-01"))


@pytest.mark.parametrize("dim", ["lat", "time"])
@pytest.mark.parametrize("derive, chunks", [
    (lambda sea, dim: sea.u, None), (lambda sea, dim: sea.u + sea.v, {}), (lambda sea, dim: sea.u.sortby(dim), {}),
    (lambda sea, dim: (sea.u + 0).sortby(dim), {}), (lambda sea, dim: sea.u[:2, :2].mean(dim), {}),
    (lambda sea, dim: sea.u.sortby(dim), None), (lambda sea, dim: sea.u.cumsum("x").sortby(dim), {})])
def test_the_same_labels_in_another_order(derive, chunks, dim):
    right_and_then_refused(lambda sea: derive(sea, dim), lambda sea: sea, chunks, currents().sortby(dim))


@pytest.mark.parametrize("prepare", [lambda sea: sea.sel(lat=[40, 60]), lambda sea: sea.sel(lat=slice(50, 0))])
def test_a_box_of_the_dataset_shows_that_too(prepare):
    right_and_then_refused(lambda sea: sea.u * 2, prepare, {}, currents().sortby("lat"))


def run_of(first):
    dates = pd.date_range(first, periods=5)
    return xr.Dataset({"u": (("step", "x"), np.outer(dates.day, np.ones(4)))},
                      {"time": dates[0], "valid_time": ("step", dates)})


def publish(run, path):
    run.to_zarr(path, mode="w") if path.endswith(".zarr") else (run.to_netcdf("new.nc"), os.replace("new.nc", path))


@pytest.mark.parametrize("path", ["run.zarr", "run.nc"])
@pytest.mark.parametrize("name", ["time", "valid_time"])
@pytest.mark.parametrize("derive", [lambda u: u, lambda u: u[2:], lambda u: u.chunk()[2:].mean("step")])
def test_dates_that_are_no_dimension_are_compared_once_they_are_loaded(derive, name, path):
    publish(run_of("2021-01-04"), path)
    with xr.open_dataset(path) as run, bw.open_dataset(path, chunks=None) as ours:
        run[name].values, ours[name].values
    xr.testing.assert_equal(bw.compute(derive(ours.u), processes=1), derive(run_of("2021-01-04").u))
    xr.backends.file_manager.FILE_CACHE.clear()  # as if xarray had too many open
    publish(run_of("2021-01-05"), path)
    for opened in run, ours:
        with pytest.raises(bw.BadInput, match="was replaced.*time'"):
            bw.compute(derive(opened.u), processes=1)


def test_but_they_may_be_those_of_another_store():
    for day in 4, 9:
        run_of(f"2021-01-0{day}").to_zarr(f"{day}.zarr")
    first, second = (bw.open_dataset(f"{day}.zarr", chunks=None) for day in (4, 9))
    first.time.values, first.valid_time.values, second.valid_time.values
    first, second = (one.assign(u=one.u.variable.chunk()) for one in (first, second))
    for derived in (xr.concat([first, second], "step", coords="minimal", compat="override").u,
                    first.u - second.u.reset_coords(drop=True),
                    second.u.assign_coords(time=first.time)):
        xr.testing.assert_equal(bw.compute(derived, processes=1), derived)


@pytest.mark.parametrize("rows", [slice(0, 2), [0, 2]])
def test_a_formula_on_a_box_does_not_get_the_rows_of_a_grid_that_has_moved(rows):
    right_and_then_refused(lambda sea: (sea.u * 2).isel(lat=rows), lambda sea: sea, {},
                           currents().assign_coords(lat=[80., 60, 40, 20]))


@pytest.mark.parametrize("join", ["override", "outer", "inner", "left"])
def test_but_stores_of_a_series_may_differ_in_some_of_their_labels(join):
    currents().to_zarr("a.zarr")
    currents("2021-03-01").assign_coords(lat=[60, 40.001, 20, 0]).to_zarr("b.zarr")
    sea = bw.open_dataset(["a.zarr", "b.zarr"], engine="zarr", combine="nested", concat_dim="time", join=join)
    xr.testing.assert_equal(bw.compute(sea.u * 2, processes=1), sea.u * 2)


@pytest.mark.parametrize("change", [lambda run: run.rename(time="issued", valid_time="time"),
                                    lambda run: run.rename(time="issued", valid_time="time").swap_dims(step="time"),
                                    lambda run: run.assign_coords(valid_time=run.valid_time.dt.floor("D"))])
@pytest.mark.parametrize("steps", [[2], [0, 1, 2]])
def test_a_script_may_rename_or_round_dates_that_are_no_dimension(change, steps):
    run_of("2021-01-04 12:00").isel(step=steps).to_zarr("run.zarr")
    run = change(bw.open_dataset("run.zarr", chunks=None))
    run.time.values
    xr.testing.assert_equal(bw.compute(run.u, processes=1), run.u)


def test_a_result_whose_dates_are_overwritten_in_place_is_refused():
    result = bw.compute(currents().u.chunk(), "sea.zarr", processes=1)
    zarr.open_array("sea.zarr/time", mode="r+")[:] += 1
    with pytest.raises(bw.BadInput, match="replaced"):
        bw.compute(result[2], processes=1)


@pytest.mark.parametrize("prepare", [lambda sea: sea.assign(u=sea.u * 100), lambda sea: sea.sortby("lat"),
                                     lambda sea: sea.rename(lat="y")])
def test_the_order_is_compared_although_the_dataset_is_not_as_it_was_opened(prepare):
    currents().to_zarr("sea.zarr")
    sea = prepare(xr.open_zarr("sea.zarr"))
    gc.collect()
    currents().sortby("lat").to_zarr("sea.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="was replaced.*'lat'"):
        bw.compute(sea.u + 0, processes=1)


@pytest.mark.parametrize("chunks", [None, {}])
@pytest.mark.parametrize("before", [lambda u: u, lambda u: u.cumsum("x")], ids=["as stored", "of a formula"])
@pytest.mark.parametrize("reorder", [lambda sea: sea.roll(lat=2, roll_coords=True),
                                     lambda sea: sea.isel(lat=slice(None, None, -1)).copy(deep=True)],
                         ids=["rolled", "reversed"])
def test_a_store_that_is_written_again_in_the_order_that_the_script_has_made(reorder, before, chunks):
    right_and_then_refused(lambda sea: reorder(before(sea.u.chunk())), lambda sea: sea, chunks, reorder(currents()))


def test_and_one_whose_seam_that_mends():
    sea = currents().sortby(["time", "lat"])
    sea.roll(lat=2, roll_coords=True).to_zarr("sea.zarr")
    mended = xr.open_zarr("sea.zarr").u.roll(lat=2, roll_coords=True)
    sea.to_zarr("sea.zarr", mode="w")
    with contextlib.suppress(bw.BadInput):
        xr.testing.assert_equal(bw.compute(mended, processes=1), sea.u)


def test_cached_dates_are_compared_if_only_they_are_newer_than_the_script(monkeypatch):
    run_of("2021-01-04").to_zarr("run.zarr")
    (run := xr.open_dataset("run.zarr")).valid_time.values
    monkeypatch.setattr(_age, "is_old", lambda path, with_contents=False: not path.endswith("valid_time"))
    zarr.open_array("run.zarr/valid_time", mode="r+")[:] += 1
    with pytest.raises(bw.BadInput, match="was replaced.*valid_time"):
        bw.compute(run.u, processes=1)


@pytest.mark.parametrize("is_copied", [True, False])
def test_the_script_may_shift_cached_dates_in_place(is_copied):
    run_of("2021-01-04").to_zarr("run.zarr")
    (run := bw.open_dataset("run.zarr", chunks=None)).valid_time.values
    local = run.copy(deep=True) if is_copied else run
    local.valid_time.values[:] += np.timedelta64(1, "h")
    xr.testing.assert_equal(bw.compute(local.u, processes=1), local.u)
