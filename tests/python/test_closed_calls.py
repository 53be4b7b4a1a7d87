"""A call of the library is closed if its fingerprint covers all that decides its answer, and only then."""

import ctypes
import functools
import json
import os

import dask
import dask.array
import h5py
import numba
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from scipy import linalg, ndimage, special

import blockwork as bw


class Launched(Exception):
    pass


@pytest.fixture
def sea(tmp_path, monkeypatch):
    """Two files, opened as in the README. A job goes no further than its launch."""
    def launch(job, options, identity, loose, times, rereadable, is_closed, *_):
        raise Launched(is_closed, identity)

    monkeypatch.setattr(bw.Job, "_launch", launch)
    monkeypatch.chdir(tmp_path)
    for month in 1, 2:
        cells = ("time", "y", "x"), np.random.default_rng(month).random((4, 32, 32))
        coords = dict(time=pd.date_range(f"2020-{month}", periods=4), y=np.arange(32.), x=np.arange(32.))
        xr.Dataset(dict(u=cells, v=cells), coords).to_netcdf(
            f"{month}.nc", encoding=dict(v=dict(dtype="i2", scale_factor=0.01, _FillValue=-1)))
    with xr.open_mfdataset("?.nc") as both:
        yield both


def launch_of(call, *arguments, **keywords):
    with pytest.raises(Launched) as launched:
        call(*arguments, **keywords)
    return launched.value.args


def is_closed(call, *arguments, **keywords):
    return launch_of(call, *arguments, **keywords)[0]


def twice(cells):
    return 2 * cells


def like(sea, cells):
    return xr.DataArray(cells, dims=sea.u.dims)


def c_function():
    function = ctypes.CDLL("libm.so.6").exp
    function.argtypes, function.restype = [ctypes.c_double], ctypes.c_double
    return function


LAZILY = dict(dask="parallelized", output_dtypes=[float])
FIELDS = {
    "in memory": (True, lambda sea: sea.u.compute()),
    "in memory, with chunks": (True, lambda sea: sea.u.compute().chunk(time=2) + 1),
    "our own variable": (True, lambda sea: bw.open("1.nc", "v")),
    "without Dask": (True, lambda sea: xr.open_dataset("1.nc").v[:, ::2]),
    "read and kept": (True, lambda sea: ((u := xr.open_dataset("1.nc").u).values, u)[1]),
    "the README's": (True, lambda sea: (sea.u**2 + sea.v**2) ** 0.5),
    "masked": (True, lambda sea: sea.u.where(sea.v > 0.5).astype("f4")),
    "a ufunc of SciPy": (True, lambda sea: special.erf(sea.u)),
    "an anomaly": (True, lambda sea: sea.u - sea.u.mean("time")),
    "a rolling mean": (True, lambda sea: sea.u.rolling(time=3).mean()),
    "a running sum": (True, lambda sea: sea.u.cumsum("x").shift(y=1)),
    "a derivative": (True, lambda sea: sea.u.differentiate("x")),
    "a monthly anomaly": (True, lambda sea: sea.u.groupby("time.month") - sea.u.groupby("time.month").mean()),
    "a coordinate of text": (True, lambda sea: sea.to_dataarray()),
    "map_blocks": (False, lambda sea: like(sea, sea.u.data.map_blocks(twice))),
    "apply_ufunc": (False, lambda sea: xr.apply_ufunc(twice, sea.u, dask="parallelized") + 1),
    "a function in disguise": (False, lambda sea: like(sea, sea.u.data.map_blocks(
        functools.wraps(np.gradient)(lambda cells: 2 * cells), dtype=float))),
    "a ufunc of Python": (False, lambda sea: np.frompyfunc(twice, 1, 1)(sea.u).astype(float)),
    "a ufunc of Numba": (False, lambda sea: numba.vectorize(["f8(f8)"])(twice).ufunc(sea.u)),
    "another package's function": (False, lambda sea: like(sea, sea.u.data.map_blocks(
        h5py._hl.base.array_for_new_object, dtype=float))),
    "a function of ctypes": (False, lambda sea: xr.apply_ufunc(c_function(), sea.u, vectorize=True, **LAZILY)),
    "a routine of f2py": (False, lambda sea: xr.apply_ufunc(linalg.blas.dscal, 2.0, sea.u, **LAZILY)),
    "another reader": (False, lambda sea: like(sea, dask.array.from_array(h5py.File("1.nc")["u"], chunks=16))),
}


@pytest.mark.parametrize("field", FIELDS)
def test_a_call_is_closed_unless_its_field_holds_other_code(sea, field):
    expected, make = FIELDS[field]
    assert is_closed(bw.quantile, make(sea), 0.5) == expected
    assert is_closed(bw.quantile, make(sea), 0.5, self_contained=True)


CALLS = {
    "label": lambda sea: (bw.label, sea.u, 0.5, None, "x", 1, 1, {"v": sea.v}, "time", "labels.zarr"),
    "reduce": lambda sea: (bw.reduce, sea.u, "mean", "time", None, "mean.nc"),
    "reduce by month": lambda sea: (bw.reduce, sea.u, "mean", None, "time.month"),
    "reduce by lazy groups": lambda sea: (bw.reduce, sea.u, "sum", None, (sea.v > 0.5).rename("fast")),
    "reduce a Dataset": lambda sea: (bw.reduce, sea, ["var", "median"], None, {"time": "MS"}, "out.zarr"),
    "joint histogram": lambda sea: (functools.partial(bw.histogram, weights=sea.u), [sea.u, sea.v], [0, 0.5, 1]),
    "measure": lambda sea: (bw.measure, sea.u > 0.5, {"v": sea.v}, sea.u),
    "measure a Dataset": lambda sea: (bw.measure, sea.u > 0.5, sea),
    "compute": lambda sea: (bw.compute, sea * 2, "out.zarr"),
    "compute a coarser field": lambda sea: (bw.compute, sea.u.coarsen(x=2).mean()),
    "histogram": lambda sea: (bw.histogram, sea.u),
    "top": lambda sea: (bw.top, sea.u, 3),
    "persistence": lambda sea: (bw.persistence, sea.u),
    "advect": lambda sea: (functools.partial(bw.advect, step=pd.Timedelta("1h"), start=sea.time[1]),
                           sea.u, sea.v, sea.x[2:4], 3),
}


@pytest.mark.parametrize("call", CALLS)
def test_every_call_without_a_function_is_closed(sea, call):
    assert is_closed(*CALLS[call](sea))


def test_a_second_field_counts_too(sea):
    other = xr.apply_ufunc(twice, sea.v, dask="parallelized")
    assert not is_closed(bw.label, sea.u, above=0.5, measure={"v": other})
    assert not is_closed(bw.reduce, sea.u, "sum", by=(other > 1).rename("fast"))
    assert not is_closed(bw.compute, sea.assign(w=other))
    assert not is_closed(bw.apply, twice, sea.u, whole="time")


@pytest.mark.parametrize("function", [twice, functools.partial(ndimage.uniform_filter, size=3)])
def test_map_overlap_needs_the_word(sea, function):
    call = functools.partial(bw.map_overlap, function, sea.u, depth=dict(time=1, y=1, x=1), output="out.zarr")
    (without, identity), (given, same) = launch_of(call), launch_of(call, self_contained=True)
    assert (without, given, identity) == (False, True, same)
    with pytest.raises(bw.BadInput, match="True or False"):
        call(self_contained="no")


def test_a_job_is_closed_until_it_has_a_callback(sea):
    job = bw.Job.like(sea.u)
    job.load(sea.u)
    job.quantile(sea.v, 0.5)
    assert is_closed(job.run)
    job.merge(np.sum, np.add)
    assert not is_closed(job.run)
    job.self_contained()
    assert is_closed(job.run)


def of_dates(sea, day):
    dates = xr.DataArray(pd.date_range(f"2020-1-{day}", periods=8), dims="time").chunk()
    return sea.u.where(dates > sea.time.chunk())


# Each gives two calls that differ only in what a fingerprint could overlook.
VARIANTS = {
    "a late digit": lambda sea, n: (bw.quantile, sea.u * np.array(1 + n * 1e-12), 0.5),
    "a type with the same bytes": lambda sea, n: (
        bw.quantile, sea.u * xr.DataArray(np.ones(32, "i8").view(["i8", "f8"][n - 1]), dims="x"), 0.5),
    "dates": lambda sea, n: (bw.quantile, of_dates(sea, n), 0.5),
    "a cell in memory": lambda sea, n: (bw.quantile, sea.u.compute().where(sea.x != n), 0.5),
    "a selection": lambda sea, n: (bw.quantile, sea.u.isel(x=[0, n, 7]), 0.5),
    "a window": lambda sea, n: (bw.quantile, sea.u.rolling(time=n + 1).mean(), 0.5),
    "decoding": lambda sea, n: (bw.quantile, xr.open_dataset("1.nc", mask_and_scale=n == 1).v.astype(float), 0.5),
    "a threshold that is a DataArray": lambda sea, n: (bw.label, sea.u, xr.DataArray(n / 4)),
    "edges that are a DataArray": lambda sea, n: (bw.histogram, sea.u, xr.DataArray([0, n / 4, 1])),
    "a fraction": lambda sea, n: (functools.partial(bw.reduce, q=n / 4), sea.u, "quantile", "time"),
    "swapped names": lambda sea, n: (bw.reduce, sea.rename(u="v", v="u") if n == 2 else sea, "sum", "time"),
    "swapped fields": lambda sea, n: (bw.reduce, sea.assign(u=sea.v, v=sea.u) if n == 2 else sea, "sum", "time"),
    "which field is the weight": lambda sea, n: (
        functools.partial(bw.histogram, weights=(both := [sea.u, sea.u * 2])[n - 1]), both, [0, 0.5, 1]),
    "which field shares the weight's cells": lambda sea, n: (
        functools.partial(bw.histogram, weights=(both := [sea.u + 1, sea.u * 2])[0]), both[::3 - 2 * n], [0, 0.5, 1]),
    "groups": lambda sea, n: (bw.reduce, sea.u, "sum", None, (sea.x > n).rename("east")),
    "lazy groups": lambda sea, n: (bw.reduce, sea.u, "sum", None, (sea.v > n / 4).rename("fast")),
}


@pytest.mark.parametrize("variant", VARIANTS)
def test_the_fingerprint_of_a_closed_call_covers_what_decides_its_answer(sea, variant):
    first, again, other = (launch_of(*VARIANTS[variant](sea, n)) for n in (1, 1, 2))
    assert first[0] and first == again != other


@pytest.mark.parametrize("name, coordinate, by", [
    ("depth", lambda n: (("y", "x"), np.full((4, 4), n)), None), ("half", lambda n: ("x", [0, 0, n, n]), "half")])
def test_so_it_does_the_coordinates_of_its_output(tmp_path, name, coordinate, by):
    def fingerprint(folder, n):
        field = xr.DataArray(np.ones((2, 4, 4)), {name: coordinate(n)}, ("time", "y", "x"))
        bw.reduce(field, "sum", None if by else "time", by, tmp_path / "out.nc", dir=tmp_path / folder, processes=1)
        return json.loads((tmp_path / folder / "job.json").read_text())["fingerprint"]

    assert fingerprint("first", 1) == fingerprint("again", 1) != fingerprint("other", 2)


def dated(field, given):
    days = np.arange(8) + 300 * (np.arange(8) > 3 + int(given.limit))
    return field.drop_vars("time").assign_coords(date=("time", np.datetime64("2020", "ns") + days.astype("m8[D]")))


READ_BY_THE_SCRIPT = {
    "a map of groups": lambda u, given: bw.reduce(u, "mean", by=given.basin),
    "groups in a coordinate": lambda u, given: bw.reduce(u.assign_coords(zone=given.zone), "mean", by="zone"),
    "the label of a lone number": lambda u, given: bw.reduce(u.assign_coords(at=given.limit), "sum", output="out.nc"),
    "a bound": lambda u, given: bw.label(u, above=given.limit),
    "bins": lambda u, given: bw.histogram(u, given.rising),
    "bins along a dimension": lambda u, given: bw.histogram(u, given.rising, dim="x"),
    "fractions": lambda u, given: bw.quantile(u, given.rising),
    "those of a reduction": lambda u, given: bw.reduce(u, "quantile", "x", q=given.rising),
    "the gaps of links": lambda u, given: bw.link(dated(u.astype(int), given)),
    "those of tracks": lambda u, given: bw.label(dated(u, given), above=0.5, track="time"),
    "a start": lambda u, given: bw.advect(u, u, [1], [1], step=0.25, start=given.limit, sphere=False),
}


@pytest.mark.parametrize("row", READ_BY_THE_SCRIPT)
def test_the_cells_that_the_script_reads_of_an_argument_count(sea, row):
    def identity(number):
        basin = np.indices((32, 32))[number] // 16
        xr.Dataset(dict(basin=(("y", "x"), basin), zone=("x", np.arange(32) > number), limit=number,
                        rising=("edge", [0, 0.5 + number / 4, 1]))).to_netcdf("by.nc")
        with xr.open_dataset("by.nc") as given:
            return launch_of(READ_BY_THE_SCRIPT[row], sea.u.assign_coords(time=np.arange(8.)), given)[1]

    assert identity(0) == identity(0) != identity(1)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_the_group_of_a_variable_counts(sea, engine):
    xr.DataTree.from_dict({"a": sea[["u"]], "b": 2 * sea[["u"]]}).to_netcdf("runs.nc")
    a, again, b = (launch_of(bw.reduce, xr.open_dataset("runs.nc", group=name, engine=engine).u, "mean")[1]
                   for name in "aab")
    assert a == again != b


@pytest.mark.parametrize("joined", [lambda a, b: a - b, lambda a, b: xr.concat([a, b], "x")])
def test_it_counts_which_of_two_files_with_one_name_size_and_time_is_which(sea, joined):
    def identity(*folders):
        for number, folder in enumerate(sorted(folders)):
            os.makedirs(folder, exist_ok=True)
            xr.DataArray(np.full(4, number), dims="x").to_netcdf(f"{folder}/u.nc")
            os.utime(f"{folder}/u.nc", (1e9, 1e9))
        field = joined(*(xr.open_dataarray(f"{folder}/u.nc", chunks={}) for folder in folders))
        return launch_of(bw.top, field, 1)[1]

    assert identity("here/a", "here/b") == identity("copy/a", "copy/b") != identity("turned/b", "turned/a")


@pytest.mark.known_issue("a-netcdf-group-passes-for-own-code")
def test_a_call_on_a_group_of_netcdf_is_closed(sea):
    xr.DataArray(np.ones((6, 8)), name="sst").to_netcdf("grouped.nc", group="surface")
    assert is_closed(bw.reduce, xr.open_dataset("grouped.nc", group="surface", chunks={}).sst * 2, "mean")


@pytest.mark.known_issue("a-call-on-a-result-in-a-bucket-is-not-closed")
def test_a_call_on_a_result_in_a_bucket_is_closed(s3, request):
    normal = bw.reduce(xr.DataArray(np.ones((2, 4)), name="u"), "mean", "dim_0", output="s3://bucket/normal.zarr")
    request.getfixturevalue("sea")
    assert is_closed(bw.reduce, normal, "max")
