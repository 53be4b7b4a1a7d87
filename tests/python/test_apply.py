"""bw.apply, against the same function on the whole of its input."""

import json
import os

import numpy as np
import pytest
import xarray as xr

import blockwork as bw
from random_fields import random_blocks, random_field, stored

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore::RuntimeWarning")

SEEDS = int(os.environ.get("APPLY_SEEDS", 2))
BLOCKS = {"time": 5, "lat": 3, "lon": 2}


@pytest.fixture(autouse=True)
def in_scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def ocean(calendar="standard"):
    random = np.random.default_rng(0)
    time = xr.date_range("2001-01-01", periods=43, freq="17D", calendar=calendar)
    cells = ("time", "lat", "lon")
    data = xr.Dataset({"sst": (cells, random.normal(15, 3, (43, 11, 14)).astype("f4"), {"units": "degC"}),
                       "u": (("time", "lat", "face"), random.normal(size=(43, 11, 15))),
                       "area": (("lon", "lat"), random.random((14, 11))), "crs": ((), 4326),
                       "bounds": (("time", "side"), np.stack([time.values] * 2, 1))},
                      {"time": time, "lat": ("lat", np.arange(11.0), {"units": "degrees_north"}), "level": 5.0,
                       "lon": np.arange(14) * 360 / 14, "f": (("lat", "lon"), random.random((11, 14)))},
                      {"title": "an ocean"})
    data.sst[:, :4, :3] = np.nan
    return data


def assert_same(result, expected):
    xr.testing.assert_allclose(result, expected, rtol=1e-5)
    xr.testing.assert_identical(*(xr.zeros_like(one, bool) for one in (result, expected)))
    for ours, theirs in zip(*(one.values() if isinstance(one, xr.Dataset) else [one] for one in (result, expected))):
        assert (ours.name, ours.dtype) == (theirs.name, theirs.dtype)


def check(func, *fields, expected=None, output=None, **arguments):
    result = bw.apply(func, *fields, output=output, **dict(processes=2) | arguments)
    expected = func(*fields) if expected is None else expected
    assert_same(result, expected)
    if output:
        assert result.chunks or not result.dims
        with xr.open_dataset(output) as file:
            lone = isinstance(expected, xr.DataArray)
            xr.testing.assert_allclose(file[expected.name or "result"] if lone else file, expected, rtol=1e-5)
    return result


RANDOM_CASES = {
    "new dimensions": (lambda a: a.astype("f8").groupby("time.month").mean().expand_dims(side=[1, -1]).T,
                       dict(whole="time")),
    "resized": (lambda a: a.isel(time=slice(None, None, 3)), dict(whole="time")),
    "halo": (lambda a: a.astype("f8").shift(time=2) - a.astype("f8").shift(time=-1), dict(depth={"time": 2})),
    "largest": (lambda a: a.max(a.dims[::2]), dict(combine="max")),
    "counts": (lambda a: xr.Dataset({"all": a.count(), "each": a.count("time"), "own": a.isnull()}),
               dict(combine="sum")),
}


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("case", RANDOM_CASES)
def test_random_fields_and_blocks(tmp_path, case, seed):
    random = np.random.default_rng([seed, list(RANDOM_CASES).index(case)])
    field, (func, arguments) = random_field(random), RANDOM_CASES[case]
    field = field.astype("f4") if field.dtype in ("f2", ">f4") else field
    blocks = {dim: count for dim, count in (random_blocks(random, field) or {}).items()
              if dim != arguments.get("whole")}
    if seed % 3 == 2:
        arguments = arguments | dict(machines=3, kill=f"m{random.integers(1, 3)}@{random.integers(1, 4)}")
    check(func, stored(random, field, tmp_path / "in"), expected=func(field), blocks=blocks,
          output=[None, "out.nc", "out.zarr"][random.integers(3)], **arguments)


@pytest.mark.parametrize("calendar, output", [("standard", "out.nc"), ("noleap", "out.zarr"), ("noleap", None)])
def test_a_dataset_with_staggered_static_and_other_variables(calendar, output):
    ocean(calendar).to_netcdf("in.nc")
    check(lambda data: data.assign(heat=data.sst * data.area, u=data.u.diff("face").rename(face="x"), w=2 * data.area),
          xr.open_dataset("in.nc"), whole="face", blocks=BLOCKS, output=output)


@pytest.mark.parametrize("output", [None, "out.zarr"])
def test_dates_as_values_and_new_coordinates(output):
    check(lambda sst: sst.idxmax("time").assign_coords(lon=sst.lon - 180, y=2 * sst.lat), ocean().sst, whole="time",
          blocks={"lat": 3, "lon": 2}, output=output)


def test_a_climatology_stays_whole_and_text_is_written_along_a_divided_dimension():
    sst = ocean().sst
    check(lambda sst, mean: sst.groupby("time.season") - mean, sst, sst.groupby("time.season").mean(), output="out.nc",
          chunks={"time": 9})


def test_a_type_that_follows_the_values_is_written_as_the_trial_gave_it():
    sst = ocean().sst
    check(lambda a: a.astype("f4" if a.isnull().all() else "f8"), sst, blocks={"lat": 3, "lon": 5}, output="out.zarr")


def test_a_series_of_more_maps_than_fit_in_memory_inflates_each_once(capfd):
    field = xr.DataArray(np.arange(900 * 8100).reshape(900, 90, 90) % 977.0, dims=("time", "lat", "lon"), name="a")
    field.to_netcdf("in.nc", encoding={"a": dict(zlib=True, complevel=1, chunksizes=(1, 90, 90))})
    bw.apply(abs, field[0, 0], processes=1, json=True)  # the count includes what this process has read before
    check(lambda a: a.argmax("time"), xr.open_dataarray("in.nc"), whole="time", read_cache=16, json=True)
    before, after = (json.loads(line).get("input", {}).get("chunks_inflated", 0)
                     for line in capfd.readouterr().out.splitlines())
    assert 900 <= after - before < 1.6 * 900, "the trial reads some of the maps, and the job each once"


def test_halos_wrap_around_or_end_with_the_grid():
    sst = ocean().sst
    around = sst.pad(lon=1, mode="wrap").assign_coords(lon=np.arange(-1, 15) * 360 / 14)

    def slopes(sst):
        return sst.differentiate("lat") + sst.differentiate("lon")

    for blocks in (BLOCKS, {"lat": 2}):
        check(slopes, sst, expected=slopes(around)[..., 1:-1], depth={"lat": 1, "lon": 1}, periodic="lon",
              blocks=blocks)


@pytest.mark.parametrize("output", [None, "out.nc"])
def test_sums_in_classes_that_some_blocks_lack(output):
    def in_classes(sst, area):
        return (sst * area).groupby_bins(sst, [0, 5, 8, 15, 23, 40, 50]).sum()

    data = ocean()
    result = bw.apply(in_classes, data.sst, data.area, combine="sum", blocks=BLOCKS, output=output, processes=2)
    assert_same(result, in_classes(data.sst, data.area))


def test_labels_that_differ_between_blocks_are_joined():
    check(lambda sst: sst.groupby("time.season").count(), ocean().sst, combine="sum", blocks=BLOCKS)


def test_a_function_combines_in_order_and_through_windows():
    def last(sst):
        return xr.Dataset({"last": sst.isel(time=-1, lat=-1, drop=True), "n": sst.count(["time", "lat"])})

    check(last, ocean().sst.drop_vars("f"), combine=lambda a, b: b.assign(n=a.n + b.n),
          blocks={"time": 43, "lat": 3, "lon": 2}, output="out.zarr", chunks={"lon": 7}, processes=1)


@pytest.mark.parametrize("func, arguments", [
    (lambda a: a.groupby("time.dayofyear") - a.groupby("time.dayofyear").mean(), {}),
    (lambda a: a.groupby("time.dayofyear").mean(), dict(combine="sum")),
    (lambda a: a - a.shift(time=365), dict(depth={"time": 2})),
    (lambda a: a - a.shift(time=-365), {}),
    (lambda a: a.interpolate_na("time"), {}),
])
def test_a_reach_that_no_block_shows_is_refused_even_if_the_sample_is_land(monkeypatch, func, arguments):
    sst = xr.DataArray(np.random.default_rng(0).random((400, 30, 2)), dims=("time", "lat", "lon"),
                       coords={"time": xr.date_range("2001", periods=400)})
    sst[:, 5:25] = np.nan
    monkeypatch.setattr(bw.Job, "run", None)
    with pytest.raises(bw.BadInput, match="whole='time'"):
        bw.apply(func, sst, blocks={"time": 8, "lat": 2}, **arguments)


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_a_climatology_of_whole_maps_is_refused(calendar):
    sst = xr.DataArray(np.random.default_rng(0).random((24, 2000)), dims=("time", "cell"),
                       coords={"time": xr.date_range("2001", periods=24, freq="MS", calendar=calendar)})
    with pytest.raises(bw.BadInput, match="whole='time'"):
        bw.apply(lambda a: (a.groupby("time.month") - a.groupby("time.month").mean()).mean("cell"), sst, whole="cell",
                 blocks={"time": 4}, processes=1)
    check(lambda a: (a * a.time.dt.year).mean("cell"), sst, whole="cell", blocks={"time": 4})


def test_a_divided_dimension_under_another_name_is_not_summed():
    with pytest.raises(bw.BadInput, match="length along y"):
        bw.apply(lambda a: a.drop_vars("lat").rename(lat="y"), ocean().sst.drop_vars("f")[:, :10], combine="sum",
                 blocks={"lat": 2}, processes=1)


def test_a_number_among_the_fields_keeps_the_type():
    check(lambda a, factor: a * factor, ocean().sst, 2.5)


def test_numbers_whose_units_name_a_date_come_back_as_numbers():
    days = ocean().sst.assign_attrs(units="days since 2000-01-01")
    assert_same(bw.apply(lambda a: a, days, output="a.nc", processes=1), days)
    assert_same(bw.reduce(days, "max", "time", output="b.nc", processes=1), days.max("time", keep_attrs=True))


def test_no_bit_of_a_sum_depends_on_machines_or_a_death(capfd):
    field = xr.DataArray(np.random.default_rng(0).normal(size=(75, 6, 50)).astype("f4"), dims=("time", "lat", "lon"))
    sums = [bw.apply(lambda a: a.sum(["time", "lat"]), field, combine="sum", blocks={"time": 75, "lat": 3}, json=True,
                     **options) for options in (dict(processes=1), dict(machines=3, processes=2, kill="m1@4"))]
    xr.testing.assert_identical(*sums)
    assert json.loads(capfd.readouterr().out.splitlines()[-1])["recoveries"] >= 1


def test_time_series_from_maps_through_a_death(capfd):
    field = xr.DataArray(np.random.default_rng(0).random((100, 90, 100), "f4"), dims=("time", "lat", "lon"), name="a")
    field.to_netcdf("in.nc", encoding={"a": dict(zlib=True, complevel=1, chunksizes=(1, 90, 100))})
    result = check(lambda a: a.cumsum("time"), xr.open_dataarray("in.nc"), whole="time", output="out.zarr",
                   chunks={"time": 30, "lat": 7}, machines=3, kill="m1@1", json=True)
    assert result.encoding["chunks"][:2] == (30, 7)
    assert json.loads(capfd.readouterr().out)["recoveries"] >= 1


@pytest.mark.parametrize("func, arguments, message", [
    (lambda a: a - a.mean("time"), {}, "further along time .* whole='time'"),
    (lambda a: a.cumsum("lon"), dict(whole="time"), "further along lon"),
    (lambda a: a.rolling(lat=5, center=True, min_periods=1).mean(), dict(depth={"lat": 1}), "further along lat"),
    (lambda a: a.mean("time"), {}, "lacks time"),
    (lambda a: a.mean("time"), dict(combine="sum"), "parts along time"),
    (lambda a: a.mean("time"), dict(combine=lambda a, b: (a + b) / 2), "parts along time"),
    (lambda a: xr.Dataset({"a": a, "mean": a.mean("time")}), {}, "further along time"),
    (lambda a: a.sum("time"), dict(combine="sum", depth={"time": 1}), "halo cannot be cut off"),
    (lambda a: a.coarsen(lon=2).mean(), {}, "give whole='lon'"),
    (lambda a: a.sortby("lat", ascending=False), {}, "further along lat"),
    (lambda a: a.values, {}, "must return a DataArray"),
    (lambda a: a.sel(depth=0), {}, "(?s)failed in a trial.*KeyError.*depth=0"),
    (abs, dict(whole="tiem"), "`whole` names 'tiem'"),
    (abs, dict(whole="time", blocks={"time": 2}), "cannot divide"),
    (abs, dict(combine="mean"), "`combine` must be"),
    (abs, dict(chunks={"x": 2}, output="out.nc"), "`chunks` names 'x'"),
    (lambda a: a.expand_dims(member=10**4), dict(memory="100M"), "give `output`"),
])
def test_a_mistake_is_refused_before_the_job(monkeypatch, func, arguments, message):
    monkeypatch.setattr(bw.Job, "run", None)
    with pytest.raises(bw.BadInput, match=message):
        bw.apply(func, ocean().sst, **arguments)


@pytest.mark.parametrize("func, arguments, message", [
    (lambda a: xr.Dataset({"a": a, "was_hot": (a > 90).any("time")}), {}, "was_hot"),
    (lambda a: a.groupby("time.year").sum(), dict(combine="sum", output="out.nc"), "year"),
])
def test_what_no_sample_shows_is_refused_in_the_job(func, arguments, message):
    sst = ocean().sst[:30]
    sst[0, -1, -1] = 99
    with pytest.raises(bw.BadInput, match=message):
        bw.apply(func, sst, blocks=BLOCKS, processes=2, **arguments)
    assert not os.path.exists("out.nc")


def test_a_mean_of_means_is_refused_even_in_kelvin():
    values = 290 + np.random.default_rng(0).normal(0, 0.05, (40, 12, 12))
    kelvin = xr.DataArray(values.astype("f4"), dims=("time", "lat", "lon"))
    with pytest.raises(bw.BadInput, match="combine a sum and a count"):
        bw.apply(lambda t: t.mean("time"), kelvin, combine=lambda a, b: (a + b) / 2, blocks={"time": 3}, processes=2)
    total = bw.apply(lambda t: t.sum("time"), kelvin, combine="sum", blocks={"time": 3}, processes=2)
    np.testing.assert_allclose(total, values.sum(0), rtol=1e-5)
