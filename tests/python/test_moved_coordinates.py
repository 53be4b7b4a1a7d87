"""An array of xarray must agree with its files, unless those are older than the process, or match a stamp."""

import contextlib
import gc
import os
import shutil
import subprocess
import sys
import time

import blockwork as bw
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from blockwork._reading import _age
from blockwork._reading._xarray import Files
from changing_input import currents, forecast, in_a_folder_of_its_own, in_form  # noqa: F401
from harness import wait_until
from web_server import serving

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def opened_forecast(opener=xr.open_zarr):
    return opener("latest.zarr").sst


def lagged(sst, days):
    early, late = sst[:-1], sst[1:]
    return early.assign_coords(time=late.time) if days > 0 else late.assign_coords(time=early.time)


@pytest.mark.parametrize("decode_times", [True, False])
@pytest.mark.parametrize("name", ["latest.zarr", "latest.nc"])
def test_new_cells_do_not_get_the_dates_that_xarray_has_loaded(name, decode_times):
    def write(day):
        if name.endswith(".zarr"):
            return forecast(day).to_zarr(name, mode="w")
        forecast(day).to_netcdf("new.nc")
        os.replace("new.nc", name)

    write(1)
    with xr.open_dataset(name, decode_times=decode_times) as file:
        sst = file.sst
    with bw.open_dataset(name, decode_times=decode_times) as file:
        redated = file.sst.assign_coords(time=[7, 8, 9])
    assert list(bw.reduce(redated[1:], "mean", "x", processes=1).values) == [2, 3]
    write(2)
    for field in sst, redated:
        with pytest.raises(bw.BadInput, match="was replaced"):
            bw.reduce(field, "mean", "x", processes=1)


@pytest.mark.parametrize("chunks", [None, {}])
def test_so_are_dates_that_move_in_place_once_the_job_has_been_made(run, chunks):
    forecast(1).to_zarr("latest.zarr")
    job = bw.Job.like(sst := xr.open_zarr("latest.zarr", chunks=chunks).sst)
    job.load(sst)
    for name in "sst", "time":
        zarr.open_array(f"latest.zarr/{name}", mode="r+")[:] += 1
    with pytest.raises(bw.BadInput, match="was replaced.*'time'"):
        run(job)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("options", [{}, {"decode_times": False}, {"decode_cf": False}, {"mask_and_scale": False},
                                     {"decode_times": xr.coders.CFDatetimeCoder(use_cftime=True)},
                                     {"decode_times": xr.coders.CFDatetimeCoder(time_unit="s")}])
def test_a_store_that_has_only_grown_is_not_taken_for_another(version, options):
    def with_axes(day):
        return forecast(day).expand_dims(member=["a"], step=pd.to_timedelta([6], "h"), level=[0, 2**60 + 1], axis=(
            1, 2, 3)).assign_coords(x=np.array([-0.1, 0, 0.1, np.nan], "f4"))

    with_axes(1).to_zarr("latest.zarr", zarr_format=version, encoding={"x": {"scale_factor": np.float32(0.3)}})
    sst = xr.open_zarr("latest.zarr", **options).sst
    with_axes(4).drop_vars("x").to_zarr("latest.zarr", append_dim="time")
    assert bw.reduce(sst.isel(member=0), "max", processes=1) == 3


@pytest.mark.filterwarnings("ignore:Can.t decode floating point")
def test_nor_is_one_whose_fractions_of_days_were_decoded_more_coarsely():
    days = "time", [0, 25000.123456789, 25001.3], {"units": "days since 1950-01-01"}
    forecast(1).assign_coords(time=days).to_zarr("latest.zarr")
    sst = xr.open_zarr("latest.zarr", chunks=None, decode_times=xr.coders.CFDatetimeCoder(time_unit="s")).sst
    assert bw.reduce(sst, "max", processes=1) == 3


def test_a_deleted_file_that_xarray_holds_open_is_not_taken_for_replaced():
    forecast(1).to_netcdf("a.nc")
    with xr.open_dataset("a.nc") as file:
        os.remove("a.nc")
        Files().inspect([file.sst])


@pytest.mark.parametrize("form", ["optimized", "inlined"])
@pytest.mark.parametrize("day, scale", [(2, 0.5), (1, 0.25)], ids=["dates", "scale"])
def test_a_replaced_store_is_refused_whatever_the_form_of_the_graph(form, day, scale):
    def write(day, scale):
        forecast(day).to_zarr("a.zarr", mode="w", encoding={"sst": dict(dtype="i2", scale_factor=scale, _FillValue=-1)})

    write(1, 0.5)
    assert bw.reduce(sst := in_form(form), "mean", "x", processes=1).values.tolist() == [1, 2, 3]
    write(day, scale)
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.reduce(sst, "mean", "x", processes=1)


@pytest.mark.parametrize("opening", [
    "xr.open_zarr(url + '/a.zarr', storage_options={'headers': {'Authorization': 'x'}})",
    "xr.open_zarr(fsspec.get_mapper('a.zarr'))",
    "xr.open_dataset(fsspec.open(url + '/a.nc', headers={'Authorization': 'x'}).open(), engine='h5netcdf')"],
    ids=["a store with a token", "a mapper", "a file with a token"])
def test_moved_dates_are_noticed_where_the_engine_cannot_read(tmp_path, script, opening):
    for name, day in ("a", 1), ("b", 2):
        dates = {"time": {"units": "days since 2000-01-01"}}
        forecast(day).to_zarr(f"{name}.zarr", encoding=dates)
        forecast(day).to_netcdf(f"{name}.nc", encoding=dates)
    job = script(f"""
        import os, sys, fsspec, xarray as xr, blockwork as bw
        url = sys.argv[1]
        sst = {opening}.sst
        print(bw.reduce(sst, "mean", "x", processes=1).values.tolist(), flush=True)
        os.rename("a.zarr", "old.zarr")
        os.rename("b.zarr", "a.zarr")
        os.rename("b.nc", "a.nc")
        bw.reduce(sst, "mean", "x", processes=1)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, url], capture_output=True, text=True)
    assert done.stdout == "[1.0, 2.0, 3.0]\n" and "coordinate 'time' shows" in done.stderr, done.stderr


@pytest.mark.parametrize("opening", ["url + '/a.zarr', storage_options={'headers': {'Authorization': 'x'}}",
                                     "fsspec.get_mapper('a.zarr')"], ids=["a token", "a mapper"])
@pytest.mark.parametrize("call", ["bw.reduce(sea.u, 'mean', 'x', processes=1)", "bw.census(sea, processes=1)"],
                         ids=["a job", "a copy"])
def test_so_are_they_if_such_a_store_was_opened_before_the_import(tmp_path, script, opening, call):
    sea = currents().compute().drop_encoding()
    for name, day in ("a.zarr", 1), ("b.zarr", 2):
        sea.assign_coords(time=pd.date_range(f"2024-01-0{day}", periods=8)).to_zarr(name, mode="w")
    job = script(f"""
        import os, sys, fsspec, xarray as xr
        url = sys.argv[1]
        sea = xr.open_zarr({opening})
        import blockwork as bw
        for sound in sea.u[::-2, 3:4].diff("time"), sea.u.rolling(time=2).mean():
            assert bw.reduce(sound, "max", processes=1) == sound.max()
        print(len({call}) > 0, flush=True)
        os.rename("a.zarr", "old.zarr")
        os.rename("b.zarr", "a.zarr")
        {call}
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, url], capture_output=True, text=True)
    assert done.stdout == "True\n" and "coordinate 'time' shows" in done.stderr, done.stderr


@pytest.mark.parametrize("members", [1, 2])
@pytest.mark.parametrize("day, scale", [(2, 0.5), (1, 0.25)], ids=["dates", "scale"])
def test_so_is_a_file_of_five_axes(members, day, scale):
    def write(day, scale):
        forecast(day).expand_dims(member=members, depth=2, y=2).to_netcdf(
            "new.nc", encoding={"sst": dict(dtype="i2", scale_factor=scale, _FillValue=-1)})
        os.replace("new.nc", "a.nc")

    write(1, 0.5)
    with xr.open_dataset("a.nc") as file:
        sst = file.sst.isel(member=0)
        assert bw.reduce(sst, "mean", ["depth", "y", "x"], processes=1).values.tolist() == [1, 2, 3]
    write(day, scale)
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.reduce(sst, "mean", "x", processes=1)


@pytest.mark.parametrize("form", ["a group", "for appending", "a wrapped store"])
@pytest.mark.parametrize("day, scale", [(2, 0.5), (1, 0.25)], ids=["dates", "scale"])
def test_so_is_local_input_that_the_engine_does_not_read(form, day, scale):
    def write(day, scale):
        encoding = {"sst": dict(dtype="i2", scale_factor=scale, _FillValue=-1)}
        forecast(day).to_zarr("a.zarr", mode="w", encoding=encoding)
        forecast(day).to_netcdf("new.nc", group="g" if form == "a group" else None, encoding=encoding)
        os.replace("new.nc", "a.nc")

    write(1, 0.5)
    with (xr.open_zarr(zarr.storage.WrapperStore(zarr.storage.LocalStore("a.zarr", read_only=True)))
          if form == "a wrapped store" else
          xr.open_dataset("a.nc", **{"group": "g"} if form == "a group" else {"mode": "a"})) as file:
        assert bw.reduce(sst := file.sst, "mean", "x", processes=1).values.tolist() == [1, 2, 3]
    write(day, scale)
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.reduce(sst, "mean", "x", processes=1)


def test_so_is_a_remote_file_that_the_census_reads(tmp_path, script):
    sea = currents()
    for name, first in ("a.nc", 0), ("b.nc", 1):
        sea.assign_coords(time=first + np.arange(8)).to_netcdf(name)
    job = script("""
        import os, sys, fsspec, xarray as xr, blockwork as bw
        sea = xr.open_dataset(fsspec.open(sys.argv[1], headers={"Authorization": "x"}).open(), engine="h5netcdf")
        print(len(bw.census(sea, processes=1)), flush=True)
        os.replace("b.nc", "a.nc")
        bw.census(sea, processes=1)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.nc"], capture_output=True, text=True)
    assert int(done.stdout) > 0 and "coordinate 'time' shows" in done.stderr, done.stderr


def test_units_that_fortran_has_padded_are_not_taken_for_others():
    days = "time", [0, 1, 2], {"units": "days since 1950-01-01\0  "}
    forecast(1).assign_coords(time=days).to_netcdf("a.nc", engine="scipy")
    with xr.open_dataset("a.nc", engine="scipy", decode_times=False) as file:
        assert bw.reduce(file.sst, "max", processes=1) == 3


def test_a_date_from_another_store_is_not_compared_with_its_namesake():
    forecast(1).to_zarr("a.zarr")
    xr.Dataset({"area": ("x", np.ones(4))}, {"time": pd.to_datetime(["1990-01-01"])}).to_zarr("grid.zarr")
    day = xr.open_zarr("a.zarr").isel(time=2).assign(area=xr.open_zarr("grid.zarr").area)
    assert bw.reduce(day.area, "sum", processes=1) == 4


def redated(start, step, day=2):
    return forecast(day).assign_coords(time=pd.date_range(start, periods=3, freq=step))


# What a script may make of a forecast, and whether that alone can show that its store is still the same.
DERIVED = {
    "all": (lambda sst: sst, True), "the last day": (lambda sst: sst[-1], True),
    "later days": (lambda sst: sst[1:], True), "days in reverse": (lambda sst: sst[[2, 1]], True),
    "a formula of a slice": (lambda sst: sst[1:] * 1., True), "a slice of a formula": (lambda sst: (sst - 9)[1:], True),
    "its first days": (lambda sst: (sst - 9)[:2], True), "every other day": (lambda sst: sst[[0, 2]] * 2, True),
    "roll": (lambda sst: sst.roll(time=1), False), "shift": (lambda sst: sst.shift(time=1), True),
    "an anomaly": (lambda sst: sst - sst.mean("time"), True),
    "a rise": (lambda sst: sst[1:] - sst[0].drop_vars("time"), True),
    "a mean along x": (lambda sst: sst.coarsen(x=2).mean(), True),
    "that of a slice": (lambda sst: sst[1:].coarsen(x=2).mean(), True),
    "no encoding": (lambda sst: sst.drop_encoding(), True), "renamed": (lambda sst: sst.rename(time="day"), False),
    "a copy": (lambda sst: sst.to_dataset().copy().sst, True),
    "the same dates again": (lambda sst: sst.assign_coords(time=sst.time.values), False),
    "a day later": (lambda sst: sst.assign_coords(time=sst.time + np.timedelta64(1, "D")), False),
    "a lag": (lambda sst: lagged(sst, 1), True), "a lead": (lambda sst: lagged(sst, -1), True),
    "diff": (lambda sst: sst.diff("time"), True), "a step": (lambda sst: sst[::2], True),
    "a slice of running means": (lambda sst: sst.rolling(time=2).mean()[1:], True),
    "coarsen": (lambda sst: sst.coarsen(time=2, boundary="trim").mean(), False),
    "resample": (lambda sst: sst.resample(time="6h").nearest(), False),
    "reindex": (lambda sst: sst.reindex(time=sst.time.values[:2] + np.timedelta64(5, "h"), method="nearest"), False)}
NEXT_FORECASTS = {"a day later": lambda: forecast(2), "half a day later": lambda: redated("2024-01-01T12", "D"),
                  "a month later": lambda: redated("2024-02-01", "MS")}


def means_of(sst):
    return bw.reduce(sst, "mean", "x", processes=1) if sst.ndim > 1 else bw.reduce(sst, "mean", processes=1)


@pytest.mark.parametrize("chunks, opener", [(None, xr.open_zarr), ({}, xr.open_zarr), ({}, bw.open_dataset)])
@pytest.mark.parametrize("scenario", DERIVED)
def test_new_cells_never_get_old_dates(scenario, chunks, opener):
    for following in NEXT_FORECASTS.values():
        forecast(1).to_zarr("latest.zarr", mode="w")
        sst = opener("latest.zarr", chunks=chunks).sst
        expected, derived = DERIVED[scenario][0](sst.compute()).mean("x"), DERIVED[scenario][0](sst)
        following().to_zarr("latest.zarr", mode="w")
        try:
            np.testing.assert_array_equal(means_of(derived), expected)
        except bw.BadInput as refusal:
            assert "was replaced" in str(refusal) and "'time'" in str(refusal)


@pytest.mark.parametrize("scenario", ["its first days", "every other day"])
def test_nor_do_those_of_a_monthly_forecast_whose_first_step_is_its_shortest(scenario):
    redated("2001-02-01", "MS", day=1).to_zarr("latest.zarr")
    part = DERIVED[scenario][0](opened_forecast())
    redated("2001-03-01", "MS").to_zarr("latest.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="was replaced"):
        means_of(part)


def test_a_day_that_has_lost_its_date_is_refused_or_read_as_xarray_reads_it():
    forecast(1).to_zarr("latest.zarr")
    day = opened_forecast()[1].drop_vars("time")
    forecast(2).to_zarr("latest.zarr", mode="w")
    try:
        assert means_of(day) == day.mean()
    except bw.BadInput as refusal:
        assert "was replaced" in str(refusal)


@pytest.mark.parametrize("scenario", DERIVED)
def test_a_notebook_may_write_a_store_and_open_it_and_analyse_it(scenario):
    derive, has_its_dates = DERIVED[scenario]
    forecast(1).to_zarr("latest.zarr")
    if not has_its_dates:
        with pytest.raises(bw.BadInput, match="open it with bw.open_dataset"):
            means_of(derive(opened_forecast()))
    for opener in [bw.open_dataset, xr.open_zarr][:1 + has_its_dates]:
        derived = derive(opened_forecast(opener))
        gc.collect()
        np.testing.assert_array_equal(means_of(derived), derived.mean("x"))


def replace_and_open_again(new, old, close, derived):
    close()
    os.replace(new, old)
    derived.compute()


@pytest.mark.parametrize("put", [lambda new, old, *_: os.replace(new, old), lambda new, old, *_: shutil.copy(new, old),
                                 replace_and_open_again], ids=["renamed", "overwritten", "opened again"])
@pytest.mark.parametrize("unlimited, chunks", [([], None), ([], {}), (["time"], {})])
@pytest.mark.parametrize("derive", [DERIVED["a day later"][0], DERIVED["resample"][0],
                                    DERIVED["the same dates again"][0], DERIVED["coarsen"][0],
                                    lambda sst: sst.assign_coords(time=sst.time.dt.floor("7h"))])
def test_a_netcdf_file_that_xarray_holds_open_needs_no_other_array(derive, unlimited, chunks, put):
    for name, day in ("latest.nc", 1), ("new.nc", 2):
        forecast(day).to_netcdf(name, unlimited_dims=unlimited, encoding={"time": {"units": "days since 2000-01-01"}})
    opened = xr.open_dataset("latest.nc", chunks=chunks)
    derived, close = derive(opened.sst), opened._close
    del opened
    gc.collect()
    np.testing.assert_array_equal(means_of(derived), expected := derive(forecast(1).sst).mean("x"))
    put("new.nc", "latest.nc", close, derived)
    with contextlib.suppress(bw.BadInput):
        np.testing.assert_array_equal(means_of(derived), expected)


def test_nor_does_a_new_store():
    forecast(1).to_zarr("latest.zarr")
    derived = DERIVED["coarsen"][0](opened_forecast(bw.open_dataset))
    gc.collect()
    np.testing.assert_array_equal(means_of(derived), derived.mean("x"))
    forecast(4).to_zarr("latest.zarr", append_dim="time")
    np.testing.assert_array_equal(means_of(derived), [1.5])


@pytest.mark.parametrize("paths", ["?.nc", ["1.nc", "4.nc"]])
def test_nor_a_series_that_open_dataset_has_opened(paths):
    for day in 1, 4:
        forecast(day).to_netcdf(f"{day}.nc", format="NETCDF3_64BIT")
    with bw.open_dataset(paths, preprocess=lambda sea: sea.rename(sst="heat")) as sea:
        mean = sea.heat.mean("time")
    assert bw.compute(mean, processes=1).values.tolist() == [3.5] * 4
    forecast(5).to_netcdf("new.nc", format="NETCDF3_64BIT")
    os.replace("new.nc", "4.nc")
    with pytest.raises(bw.BadInput, match="4.nc was replaced"):
        bw.compute(mean, processes=1)


@pytest.mark.parametrize("name", ["a.zarr", "a.nc"])
def test_a_server_says_whether_its_store_is_older_than_the_process(tmp_path, script, name):
    sea = forecast(1)
    sea.to_zarr(name) if name == "a.zarr" else sea.to_netcdf(name)
    job = script("""
        import os, sys, fsspec, xarray as xr, blockwork as bw
        url, dates = sys.argv[1:]
        sea = xr.open_zarr(url) if url.endswith("zarr") else xr.open_dataset(fsspec.open(url).open(), chunks={})
        print(bw.compute(sea.sst.mean("time"), processes=1).values[0], flush=True)
        os.utime(dates)
        bw.compute(sea.sst.mean("time"), processes=1)
        """)
    for path in tmp_path.rglob("*"):
        os.utime(path, (1e9, 1e9))
    with serving(tmp_path, gives_dates=True) as url:
        done = subprocess.run([sys.executable, job, f"{url}/{name}", "a.zarr/time/c/0" if name == "a.zarr" else name],
                              capture_output=True, text=True)
    assert done.stdout == "2.0\n" and "bw.open_dataset" in done.stderr, done.stderr


def test_so_does_a_bucket(s3, monkeypatch):
    bw.compute(forecast(1), "s3://bucket/a.zarr", processes=1)
    mean = xr.open_zarr("s3://bucket/a.zarr").sst.mean("time")
    with pytest.raises(bw.BadInput, match="bw.open_dataset"):
        bw.compute(mean, processes=1)
    assert bw.compute(bw.open_dataset("s3://bucket/a.zarr").sst.mean("time"), processes=1).values.tolist() == [2] * 4
    monkeypatch.setattr(_age, "_start_of_process", lambda: time.time() + 5)
    assert bw.compute(mean, processes=1).values.tolist() == [2] * 4


def test_a_file_that_was_written_just_before_the_script_is_old_although_outputs_are_written_beside_it(script):
    job = script("""
        import os, xarray as xr, blockwork as bw
        for name in "../beside", "output":
            os.mkdir(name)
        print(bw.compute(xr.open_zarr("a.zarr").sst.mean("time"), processes=1).values[0])
        """)
    os.mkdir("work")
    forecast(1).to_zarr("work/a.zarr")
    done = subprocess.run([sys.executable, job], cwd="work", capture_output=True, text=True)
    assert done.stdout == "2.0\n", done.stderr


def test_the_refusal_names_that_remedy_and_an_older_store_needs_none(monkeypatch):
    forecast(1).to_zarr("latest.zarr")
    field = DERIVED["a day later"][0](opened_forecast())
    gc.collect()
    with pytest.raises(bw.BadInput, match="bw.open_dataset"):
        means_of(field)
    monkeypatch.setattr(_age, "_start_of_process", time.time)
    assert means_of(field).values.tolist() == [1, 2, 3]


@pytest.mark.parametrize("name", ["a.zarr", "a.nc"])
@pytest.mark.parametrize("chunks", [None, {}])
def test_longitudes_may_be_wrapped_and_sorted_but_may_not_move(name, chunks):
    def write(first):
        sea = forecast(1).assign_coords(x=first + np.arange(0., 360, 90))
        sea.to_zarr(name, mode="w") if name == "a.zarr" else (sea.to_netcdf("new.nc"), os.replace("new.nc", name))

    write(0)
    with bw.open_dataset(name, chunks=chunks) as sea:
        wrapped = sea.sst.assign_coords(x=(sea.x + 180) % 360 - 180).sortby("x")
    with xr.open_dataset(name, chunks=chunks) as sea:
        part = sea.sst[:, 1:]
    del sea
    gc.collect()
    assert means_of(wrapped).values.tolist() == means_of(part).values.tolist() == [1, 2, 3]
    write(90)
    with pytest.raises(bw.BadInput, match="was replaced.*'x'"):
        means_of(part)


@pytest.mark.parametrize("shift, is_refused", [(1e-4, False), (1, True)])
def test_the_files_of_a_series_may_differ_in_an_axis_by_less_than_a_cell(shift, is_refused):
    def write(day, shift):
        forecast(day).assign_coords(x=np.arange(4.) + shift).to_netcdf("new.nc")
        os.replace("new.nc", f"{day}.nc")

    write(1, 0)
    write(4, 1e-4)
    with bw.open_dataset("?.nc", join="override", combine="nested", concat_dim="time") as sea:
        write(4, shift)
    with pytest.raises(bw.BadInput, match="4.nc was replaced") if is_refused else contextlib.nullcontext():
        assert means_of(sea.sst).values.tolist() == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize("derive", [lambda a, b: a[1:] - b[1:], lambda a, b: (a - b)[1:], lambda a, b: a - b])
def test_one_store_does_not_vouch_for_another_in_a_formula(derive):
    for name in "a.zarr", "b.zarr":
        forecast(1).to_zarr(name)
    difference = derive(xr.open_zarr("a.zarr").sst, xr.open_zarr("b.zarr").sst)
    assert not means_of(difference).any()
    forecast(2).to_zarr("b.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="b.zarr/sst was replaced"):
        means_of(difference)


@pytest.mark.parametrize("derive", [lambda sst: sst, lambda sst: sst[4:], lambda sst: sst[4:].coarsen(x=2).mean(),
                                    lambda sst: sst.coarsen(x=2).mean(), lambda sst: sst * 1])
def test_nor_does_one_file_of_a_series(derive):
    for day in 1, 4, 7:
        forecast(day).to_netcdf(f"{day}.nc")
    with xr.open_mfdataset("?.nc") as sea:
        part = derive(sea.sst)
    del sea
    gc.collect()
    assert (means_of(part) == part.time.dt.day).all()
    forecast(5).to_netcdf("new.nc")
    os.replace("new.nc", "4.nc")
    with pytest.raises(bw.BadInput, match="4.nc was replaced"):
        means_of(part)


def test_a_store_that_was_opened_before_the_import_is_compared_too():
    forecast(1).to_zarr("latest.zarr")
    forecast(2).to_zarr("next.zarr")
    done = subprocess.run([sys.executable, "-c", """
import os, xarray as xr
sst = xr.open_zarr("latest.zarr").sst.isel(time=[2, 1])
os.rename("latest.zarr", "last.zarr")
os.rename("next.zarr", "latest.zarr")
import blockwork
blockwork.reduce(sst, "mean", "x", processes=1)
"""], capture_output=True, text=True)
    assert "was replaced" in done.stderr


@pytest.mark.parametrize("name", ["a.zarr", "a.nc"])
@pytest.mark.parametrize("put", [os.rename, os.symlink])
def test_a_forecast_that_is_older_than_the_script_and_is_renamed_into_place_is_refused(monkeypatch, name, put):
    def changed_now():
        os.utime(".")
        return os.stat(".").st_ctime

    for folder, day in ("first", 1), ("next", 2):
        os.mkdir(folder)
        (forecast(day).to_zarr if name == "a.zarr" else forecast(day).to_netcdf)(f"{folder}/{name}")
    put("first", "latest")
    written = changed_now()
    wait_until(lambda: changed_now() > written, "the next tick")
    monkeypatch.setattr(_age, "_start_of_process", lambda start=changed_now(): start)
    with xr.open_dataset(f"latest/{name}") as file:
        sst = file.sst
    assert _age.is_old(f"latest/{name}", with_contents=True)
    os.rename("latest", "last")
    put("next", "latest")
    with pytest.raises(bw.BadInput, match="was replaced.*'time'"):
        bw.reduce(sst, "mean", "x", processes=1)


@pytest.mark.parametrize("reduced", [lambda sst: sst.groupby("time.day").mean(),
                                     lambda sst: sst.sel(time=slice("2024-01-02", None)).mean("time")])
def test_the_dataset_shows_a_move_of_dates_that_have_been_reduced_away(reduced):
    forecast(1).to_zarr("latest.zarr")
    sst = opened_forecast(bw.open_dataset)
    xr.testing.assert_equal(bw.compute(reduced(sst), processes=1), reduced(forecast(1).sst))
    forecast(2).to_zarr("latest.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="was replaced.*'time'"):
        bw.compute(reduced(sst), processes=1)


@pytest.mark.parametrize("derived", [lambda sst: sst.convert_calendar("noleap") * 2,
                                     lambda sst: sst.coarsen(x=2).mean().stack(cell=["time", "x"])])
def test_another_calendar_or_a_stacked_axis_is_no_sign_of_a_move(derived):
    forecast(1).assign_coords(x=np.arange(4.)).to_zarr("latest.zarr")
    sst = opened_forecast(bw.open_dataset)
    xr.testing.assert_equal(bw.compute(derived(sst), processes=1), derived(sst))


@pytest.mark.parametrize("opener", [xr.open_zarr, bw.open_dataset])
def test_a_move_shows_although_no_array_has_the_dates_any_more(opener):
    forecast(1).to_zarr("latest.zarr")
    by_day = opened_forecast(opener).groupby("time.day").mean()
    gc.collect()
    forecast(2).to_zarr("latest.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="was replaced.*'time'"):
        bw.compute(by_day, processes=1)


@pytest.mark.parametrize("name", ["out.zarr", "out.nc"])
@pytest.mark.parametrize("options", [{}, {"append_dim": "time"}])
def test_a_result_may_be_resampled_until_it_is_replaced(name, options):
    derive = DERIVED["resample"][0]
    derived = derive(bw.compute(forecast(1).sst.chunk() + 0, name, processes=1, **options))
    gc.collect()
    np.testing.assert_array_equal(means_of(derived), derive(forecast(1).sst).mean("x"))
    bw.compute(forecast(2).sst.chunk() + 0, name, processes=1)
    with pytest.raises(bw.BadInput, match="replaced"):
        means_of(derived)
