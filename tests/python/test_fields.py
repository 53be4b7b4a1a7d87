"""What the calls of the analysis library take as a field, and how they read it."""

import functools
import tracemalloc

import numpy as np
import pytest
import xarray as xr

import blockwork as bw
from blockwork._reading._input import Input
from blockwork._calls._library import LibraryCall
from blockwork._calls._matching import Fields
from blockwork._plans._sources import BroadcastReader

DIMS = ("time", "lat", "lon")


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fields")
    random = np.random.default_rng(5)
    u, v = random.normal(size=(2, 40, 23, 37)).astype("f4")
    u[u > 1.5] = np.nan
    ocean = xr.Dataset({"u": (DIMS, u), "v": (DIMS, v), "area": (DIMS[1:], random.random((23, 37)))},
                       {"time": xr.date_range("2020-01-01", periods=40, freq="5D"), "lat": np.linspace(-60, 60, 23)})
    packed = dict(dtype="i2", scale_factor=1e-3, _FillValue=-32768)
    ocean.to_netcdf(folder / "ocean.nc", encoding={"u": dict(packed, zlib=True, chunksizes=(7, 8, 10))})
    ocean.to_zarr(folder / "ocean.zarr", encoding={"u": dict(chunks=(7, 8, 10))})
    return folder


OPENINGS = {
    "lazy": lambda folder: xr.open_dataset(folder / "ocean.nc"),
    "dask": lambda folder: xr.open_dataset(folder / "ocean.nc", chunks={"time": 14}),
    "zarr": lambda folder: xr.open_zarr(folder / "ocean.zarr"),
}

# With each, whether it needs Dask once the job runs.
FORMULAS = {
    "squares": (lambda d: d.u**2 + d.v * d.v, False),
    "broadcast": (lambda d: (d.area * d.u * np.cos(d.lat))[3:, 2:-1], False),
    "where": (lambda d: d.u.where(d.area > 0.5).fillna(d.v).clip(-1, 1).astype("f8"), False),
    "anomaly": (lambda d: (d.u - d.u.mean("time")) / d.v.std(), False),
    "broadcast_like": (lambda d: d.area.broadcast_like(d.u) + 1, False),
    "steps": (lambda d: d.u[::3, ::-1, 5::9][1:], True),
    "lists": (lambda d: d.u.isel(time=[39, 0, 1, 20], lon=[5, 4]).T, True),
    "monthly anomaly": (lambda d: d.u.groupby("time.month") - d.u.groupby("time.month").mean(), True),
    "rolling": (lambda d: d.v.rolling(time=3).sum() + d.u.shift(lon=2), True),
    "zero-dimensional": (lambda d: d.u * d.area[3, 4], False),
}


@pytest.mark.parametrize("opening", OPENINGS)
@pytest.mark.parametrize("name", FORMULAS)
def test_any_box_of_a_formula_has_xarrays_values_and_comes_from_our_reader(folder, monkeypatch, opening, name):
    formula, needs_dask = FORMULAS[name]
    expected, field = formula(OPENINGS[opening](folder)).values, formula(OPENINGS[opening](folder))
    for backend in "netCDF4_.NetCDF4", "zarr.Zarr":
        monkeypatch.delattr(f"xarray.backends.{backend}ArrayWrapper.__getitem__")
    grid = LibraryCall("test", {"field": field}).job.grid
    if not needs_dask:
        monkeypatch.delattr("dask.get")
    reader, random = BroadcastReader(field, grid, expected.dtype), np.random.default_rng(1)
    for _ in range(10):
        lower = [int(random.integers(length)) for length in field.shape]
        upper = [int(random.integers(start, length)) + 1 for start, length in zip(lower, field.shape)]
        reader.prefetch(lower, upper)
        np.testing.assert_array_equal(reader.read(lower, upper), expected[tuple(map(slice, lower, upper))], strict=True)


def test_fields_are_matched_by_name_and_broadcast(folder):
    ocean = OPENINGS["lazy"](folder)
    call = LibraryCall("test", {"area": ocean.area.T, "u": ocean.u})
    assert call.dims == DIMS and set(call.fields.coords) == {"time", "lat"}
    cells = BroadcastReader(call.fields["area"], call.job.grid, np.dtype("f8")).read([1, 2, 3], [4, 9, 20])
    np.testing.assert_array_equal(cells, np.broadcast_to(ocean.area[2:9, 3:20], (3, 7, 17)))
    assert Fields({"lat": ocean.lat, "u": ocean.u[:, 0, 0]}).dims == ("lat", "time")


@pytest.mark.parametrize("mistake, message", [
    (lambda d: LibraryCall("test", {"field": d}), "field is a Dataset.*'u', 'v'"),
    (lambda d: LibraryCall("test", {"field": "sst.nc"}), "must be an xarray.DataArray"),
    (lambda d: LibraryCall("test", {"field": d.time}), "field holds datetime64.*real numbers"),
    (lambda d: LibraryCall("test", {"field": d.u[0, 0, 0]}), "1 to 4 dimensions, and not 0"),
    (lambda d: LibraryCall("test", {"field": d.u[:0]}), "has no cells"),
    (lambda d: LibraryCall("test", {"u": d.u, "v": d.v[:, :, 1:]}), "v has 36 cells along lon, but u has 37"),
    (lambda d: LibraryCall("test", {"u": d.u[1:], "v": d.v[:-1]}), "different coordinates along time"),
    (lambda d: LibraryCall("test", {name: d[name].assign_coords(time=1.7e9 + start + 1024.0 * np.arange(d.time.size))
                           for name, start in [("u", 0), ("v", 30)]}), "different coordinates along time"),
    (lambda d: LibraryCall("test", {"u": d.u}, periodic="x"), "`periodic` names 'x'.*time, lat, lon"),
    (lambda d: LibraryCall("test", {"u": d.u}, blocks={"x": 2}), "`blocks` names 'x'"),
    (lambda d: LibraryCall("test", {"u": d.u}, blocks=(2, 2, 2)), "by the names of dimensions"),
    (lambda d: LibraryCall("test", {"u": d.u}, blocks={"lat": 0}), "1 or more"),
    (lambda d: LibraryCall("test", {"u": d.u}, blocks={"lat": 24}), "lat has 23 cells, which is too few for 24 blocks"),
    (lambda d: LibraryCall("test", {"u": d.u}, options={"machine": 2}), "`machine` is not an argument"),
    (lambda d: LibraryCall("test", {"u": d.u}).output("out.txt", "result"), "ends in .zarr or .nc"),
    (lambda d: bw.reduce(d.u, "mean", "time", output=d.encoding["source"]), "would replace the input"),
])
def test_a_mistake_is_refused_in_the_users_terms(folder, mistake, message):
    with pytest.raises(bw.BadInput, match=message):
        mistake(OPENINGS["lazy"](folder))


@pytest.fixture
def lazy_sst(tmp_path):
    xr.DataArray(np.random.default_rng(0).random((200, 500)), dims=("y", "x"), name="sst").to_netcdf(tmp_path / "t.nc")
    return xr.open_dataset(tmp_path / "t.nc", chunks={}).sst


def reader_of(field):
    reader = Input()
    reader.chunk_boundaries(field)  # which translates it
    return reader


@pytest.mark.parametrize("add", [lambda total, term: total + term, lambda total, term: term + total])
def test_a_long_formula_holds_few_arrays_at_once(lazy_sst, add):
    formula = functools.reduce(add, [(term + 1.0) * lazy_sst ** (term % 5) for term in range(40)])
    reader = reader_of(formula)
    tracemalloc.start()
    cells = reader.read_box(formula, [0, 0], formula.shape)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert np.array_equal(cells, formula) and peak_bytes < 12 * cells.nbytes


def test_a_repeated_filter_is_not_copied_for_each_slice(lazy_sst):
    for _ in range(8):
        lazy_sst = (lazy_sst[:-2] + 2 * lazy_sst[1:-1] + lazy_sst[2:]) / 4
    reader = reader_of(lazy_sst)
    assert len(getattr(reader.files.view_of(lazy_sst), "_leaves", list)()) < 1000
    assert np.array_equal(reader.read_box(lazy_sst, [0, 0], lazy_sst.shape), lazy_sst)


def test_a_deep_graph_beneath_a_window_is_read(lazy_sst):
    field = functools.reduce(lambda field, _: field + 1, range(1000), lazy_sst[:4, :4]).rolling(x=2).mean()
    assert np.array_equal(reader_of(field).read_box(field, [0, 0], field.shape), field, equal_nan=True)


def test_a_field_from_apply_ufunc_is_not_computed_in_the_script(lazy_sst):
    calls = []
    anomaly = xr.apply_ufunc(lambda series: calls.append(1) or series - series.mean(-1, keepdims=True),
                             lazy_sst.chunk(y=50), dask="parallelized", input_core_dims=[["x"]],
                             output_core_dims=[["x"]], output_dtypes=[float])
    calls.clear()
    reader = reader_of(anomaly)
    assert not calls
    assert np.array_equal(reader.read_box(anomaly, [0, 0], anomaly.shape), anomaly)
