"""bw.apply, against the same function on the whole of its input."""

import contextlib
import json
import operator
import os

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage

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
    "largest": (lambda a: a.max(a.dims[::2]), dict(combine="nanmax")),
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
          chunks={"time": 9}, blocks={"time": 3})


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
    result = bw.apply(in_classes, data.sst, data.area, combine="nansum", blocks=BLOCKS, output=output, processes=2)
    assert_same(result, in_classes(data.sst, data.area))


def test_labels_that_differ_between_blocks_are_joined():
    check(lambda sst: sst.groupby("time.season").count(), ocean().sst, combine="sum", blocks=BLOCKS)


def test_a_function_combines_in_order_and_through_windows():
    def last(sst):
        return xr.Dataset({"last": sst.isel(time=-1, lat=-1, drop=True), "n": sst.count(["time", "lat"])})

    check(last, ocean().sst.drop_vars("f"), combine=lambda a, b: b.assign(n=a.n + b.n),
          blocks={"time": 43, "lat": 3, "lon": 2}, output="out.zarr", chunks={"lon": 7}, processes=1)


def daily():
    """Mostly land, and one gap."""
    sst = xr.DataArray(np.random.default_rng(0).random((800, 30, 4)), dims=("time", "lat", "lon"),
                       coords={"time": xr.date_range("2001", periods=800)})
    sst[:, 5:25] = sst[98:103, 28, 1] = np.nan
    return sst


FAR_REACHING = {
    "anomalies": lambda a: a.groupby("time.dayofyear") - a.groupby("time.dayofyear").mean(),
    "running mean": lambda a: a.rolling(time=365).mean(),
    "lag": lambda a: a - a.shift(time=365),
    "interpolation": lambda a: a.interpolate_na("time"),
    "mean": lambda a: a - a.mean("time"),
}


@pytest.mark.parametrize("name", FAR_REACHING)
def test_a_long_reach_is_right_without_a_word_and_refused_with_a_false_one(name):
    check(FAR_REACHING[name], daily(), depth={"lat": 0})
    with pytest.raises(bw.BadInput, match="whole='time'"):
        bw.apply(FAR_REACHING[name], daily(), blocks={"time": 8, "lat": 2}, processes=2)


@pytest.mark.parametrize("arguments, divided", [
    ({}, set()), (dict(depth={"lat": 0}), {"lat"}), (dict(whole=["time", "lat"]), {"lon"}),
    (dict(blocks={"lon": 2}, whole="time", depth={"lat": 0}), {"lon"}), (dict(combine="max"), set())])
def test_only_a_word_divides_a_dimension(arguments, divided):
    def lengths(a):
        return xr.Dataset({f"along_{dim}": xr.full_like(a, length) for dim, length in a.sizes.items()})

    field = xr.DataArray(np.zeros((60, 60, 60), "i1"), dims=("time", "lat", "lon"))
    seen = bw.apply(lengths, field, tolerance=60, processes=2, **arguments)
    assert {dim for dim in field.dims if seen[f"along_{dim}"].min() < 60} == divided


@pytest.mark.parametrize("func", [lambda a: a.rolling(time=30).mean().max("time"),
                                  lambda a: (a - a.shift(time=365)).max("time")])
def test_a_reach_beneath_a_combine_is_refused_though_it_is_longer_than_a_block(func):
    with pytest.raises(bw.BadInput, match="parts along time"):
        bw.apply(func, daily(), combine="max", blocks={"time": 100}, processes=2)


def test_combine_divides_only_what_the_result_lacks():
    def calls_and_total(a):
        return xr.Dataset({"calls": xr.ones_like(a.lat), "total": a.sum("time").cumsum("lat")})

    field = xr.DataArray(np.ones((60, 60, 60)), dims=("time", "lat", "lon"))
    check(lambda a: calls_and_total(a).total, field, combine="sum")
    with pytest.raises(bw.BadInput, match="parts along time"):
        bw.apply(calls_and_total, field, combine="sum", processes=2)


def test_a_field_that_does_not_fit_is_refused_with_the_word_to_give():
    field = xr.DataArray(np.broadcast_to(np.float32(1), (1 << 30, 16, 16)), dims=("time", "lat", "lon"))
    with pytest.raises(bw.BadInput, match='name in `whole`.* depth={"lat": 2, "time": 0, "lon": 0}'):
        bw.apply(abs, field, depth={"lat": 2})


def test_the_examples_of_the_specification():
    def transport_by_density(v, rho):
        return v.groupby_bins(rho, np.arange(0, 1.1, 0.1)).sum()

    sst = daily().rename("sst")
    v, rho, climatology = sst ** 2, sst.rename("rho"), sst.mean("time")
    limit = bw.apply(lambda s: s.groupby("time.dayofyear").quantile(0.9), sst, whole="time")
    overturning = bw.apply(transport_by_density, v, rho, combine="sum")
    bw.compute(sst - climatology, output="anomaly.zarr", chunks={"time": -1, "lat": 30, "lon": 30})
    assert_same(limit, sst.groupby("time.dayofyear").quantile(0.9))
    assert_same(overturning, transport_by_density(v, rho))
    xr.testing.assert_equal(xr.open_zarr("anomaly.zarr").sst, sst - climatology)


def check_mean(values, dims, *fields, **arguments):
    def sum_and_count(*blocks):
        cells = values(*blocks)
        return xr.concat([cells.sum(dims), cells.count(dims)], "part")

    totals = check(sum_and_count, *fields, combine="sum", **arguments)
    xr.testing.assert_allclose(totals.isel(part=0) / totals.isel(part=1), values(*fields).mean(dims), rtol=1e-5)


def with_clouds(data):
    return data.where(np.random.default_rng(1).random(data.shape) < 0.6)


@pytest.mark.parametrize("arguments", [dict(blocks=BLOCKS, output="out.nc"), dict(blocks={"time": 43}),
                                       dict(blocks={"time": 9, "lat": 2}, machines=3, processes=1, kill="m1@2")])
@pytest.mark.parametrize("dims", ["time", ["time", "lon"]])
def test_means_count_the_cells_that_have_a_value(dims, arguments):
    sst = ocean().sst
    check_mean(lambda data: data, dims, xr.Dataset({"seen": with_clouds(sst), "all": sst}), **arguments)


def test_means_of_a_product_and_of_spectra():
    def power(a):
        waves = xr.apply_ufunc(np.fft.rfft, a.fillna(0), input_core_dims=[["lon"]], output_core_dims=[["k"]])
        return abs(waves) ** 2

    sst = ocean().sst
    check_mean(operator.mul, "time", sst, with_clouds(sst), blocks=BLOCKS)
    check_mean(power, "time", sst.where(sst.lat > 0), whole="lon", blocks={"time": 5, "lat": 2})


def test_keywords_reach_the_function():
    sst = ocean().sst.astype("f8")
    check(xr.DataArray.quantile, sst, expected=sst.quantile(0.9, "time"), kwargs=dict(q=0.9, dim="time"), whole="time",
          blocks={"lat": 2})


def test_a_tolerance_allows_the_tail_of_a_gaussian():
    def smooth(a):
        return a.copy(data=ndimage.gaussian_filter1d(a, 2, axis=0))

    sst, arguments = ocean().sst, dict(depth={"time": 6}, blocks={"time": 3}, processes=2)
    with pytest.raises(bw.BadInput, match="`tolerance`"):
        bw.apply(smooth, sst, tolerance=1e-4, **arguments)
    np.testing.assert_allclose(bw.apply(smooth, sst, tolerance=0.05, **arguments), smooth(sst), atol=0.05)


def test_a_longitude_that_is_carried_across_the_seam_is_refused_with_a_remedy():
    sst, arguments = ocean().sst, dict(depth={"lon": 1}, periodic="lon", blocks={"lon": 2})
    with pytest.raises(bw.BadInput, match="pass lon as one more field"):
        bw.apply(lambda a: (a * a.lon).shift(lon=1), sst, processes=2, **arguments)
    check(lambda a, lon: (a * lon).shift(lon=1), sst, sst.lon, expected=(sst * sst.lon).roll(lon=1), **arguments)
    check(lambda a: a.where(a.lon > 180), sst, **arguments)


@pytest.mark.parametrize("days", [(0, 1), (0, 20)])
def test_the_nan_of_two_infinities_is_not_lost_in_a_sum(days):
    sst = ocean().sst
    sst[list(days), 8, 8] = [np.inf, -np.inf]
    with pytest.raises(bw.BadInput, match="operator.add"):
        bw.apply(lambda a: a.sum("time"), sst, combine="sum", blocks=BLOCKS, processes=2)
    check(lambda a: a.sum("time"), sst, combine=operator.add, blocks=BLOCKS)


def test_all_that_the_function_sees_is_in_the_fingerprint(monkeypatch):
    def stop(job, options, identity, *others):
        raise bw.JobFailed(identity)

    def identity(data, **kwargs):
        with pytest.raises(bw.JobFailed) as error:
            bw.apply(lambda data, **kwargs: data.a, data, whole="time", kwargs=kwargs)
        return str(error.value)

    monkeypatch.setattr(bw.Job, "_launch", stop)
    sst = ocean().sst
    data = xr.Dataset({"a": sst, "b": sst + 1})
    others = [data.rename(a="b", b="a"), data.assign_attrs(scale=2), data.assign(a=sst.assign_attrs(positive="up")),
              data.assign_coords(level=6.0), data.assign_coords(f=data.f + 1),
              data.assign_coords(lat=data.lat.assign_attrs(step=2))]
    identities = [*map(identity, [data, *others]), identity(data, mask=sst), identity(data, mask=sst + 1)]
    assert list(map(identities.index, identities)) == list(range(len(identities)))
    assert identity(data.copy(deep=True)) == identities[0]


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
    (lambda a: a.mean("time"), dict(whole="lat"), "lacks time"),
    (lambda a: a.mean("time"), dict(combine="sum", blocks=BLOCKS), "parts along time"),
    (lambda a: a.mean("time"), dict(combine=lambda a, b: (a + b) / 2, blocks=BLOCKS), "parts along time"),
    (lambda a: a.resample(time="QS").mean().max("time"), dict(combine="max", blocks=BLOCKS), "parts along time"),
    (lambda a: a.weighted(a.lat).mean(), dict(combine="mean", blocks=BLOCKS), "a sum and a count"),
    (lambda a: a.sum("time"), dict(combine="sum", depth={"time": 1}), "halo cannot be cut off"),
    (lambda a: a.coarsen(lon=2).mean(), dict(whole="time"), "give whole='lon'"),
    (lambda a: a.values, {}, "must return a DataArray"),
    (lambda a: a.sel(depth=0), {}, "(?s)failed in a trial.*KeyError.*depth=0"),
    (abs, dict(whole="tiem"), "`whole` names 'tiem'"),
    (abs, dict(whole="time", blocks={"time": 2}), "cannot divide"),
    (abs, dict(combine="median"), "`combine` must be"),
    (lambda a: a, dict(kwargs={"b": 1}), "must take a block"),
    (abs, dict(chunks={"x": 2}, output="out.nc"), "`chunks` names 'x'"),
    (lambda a: a.expand_dims(member=10**4), dict(memory="100M"), "give `output`"),
])
def test_a_mistake_is_refused_before_the_job(monkeypatch, func, arguments, message):
    monkeypatch.setattr(bw.Job, "run", None)
    with pytest.raises(bw.BadInput, match=message):
        bw.apply(func, ocean().sst, **arguments)


@pytest.mark.parametrize("func, arguments, message", [
    (lambda a: a - a.mean("time"), {}, "further along time .* whole='time'"),
    (lambda a: a.cumsum("lon"), {}, "further along lon"),
    (lambda a: a.rolling(lat=5, center=True, min_periods=1).mean(), dict(depth={"lat": 1}), "further along lat"),
    (lambda a: a.sortby("lat", ascending=False), {}, "further along lat"),
    (lambda a: xr.Dataset({"a": a, "mean": a.mean("time")}), {}, "mean lacks time"),
    (lambda a: a.assign_attrs(top=float(a.max())), {}, "the attribute top"),
    (lambda a: a.where(a < 90).mean("time"), dict(combine="mean"), "a sum and a count"),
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


def test_a_sum_that_one_gap_makes_nan_does_not_lose_the_block():
    sst = ocean().sst.fillna(0)
    sst[17, 0, 0] = np.nan
    with pytest.raises(bw.BadInput, match="combine=operator.add"):
        bw.apply(lambda s: s.dot(s, dim="time"), sst, combine="sum", blocks={"time": 5}, processes=2)
    result = bw.apply(lambda s: s.dot(s, dim="time"), sst, combine=operator.add, blocks={"time": 5}, processes=2)
    xr.testing.assert_allclose(result, sst.dot(sst, dim="time"))


def test_a_mask_without_time_is_not_counted_once_for_each_block():
    data = ocean()[["sst"]].assign(mask=(ocean().lat == 10) & (ocean().lon == 0))
    with pytest.raises(bw.BadInput, match="parts along time"):
        bw.apply(lambda block: block.sum(), data, combine="sum", blocks=BLOCKS, processes=2)


@pytest.mark.parametrize("how", ["sum", "min", "max"])
@pytest.mark.parametrize("days, count", [([1, 7], 5), ([0], 43)])
def test_a_nan_that_meets_a_value_is_skipped_only_on_the_analysts_word(how, days, count):
    def reduced(a, **keywords):
        return getattr(a, how)("time", **keywords).expand_dims(own=[1])

    sst, arguments = ocean().sst, dict(blocks={"time": count}, processes=2)
    check(lambda a: reduced(a, skipna=False), sst, combine=how, **arguments)  # land is NaN in every block
    sst[days, -1, -1] = np.nan
    with pytest.raises(bw.BadInput, match=f'combine="nan{how}"'):
        bw.apply(reduced, sst, kwargs={"skipna": False}, combine=how, **arguments)
    check(reduced, sst, combine=f"nan{how}", **arguments)


@pytest.mark.parametrize("grouped, combine", [(lambda a, b: a.groupby_bins(b, [0, 8, 15, 23, 40, 50]), "nansum"),
                                              (lambda a, b: a.groupby("time.year"), "sum")])
def test_a_group_that_a_gap_has_spoilt_is_not_taken_for_an_empty_one(grouped, combine):
    def total(a, b):
        return grouped(a, b).sum(skipna=False)

    sst, classes = ocean().sst, ocean().sst.rename("classes")
    check(total, sst, classes, combine=combine, blocks=BLOCKS)
    sst[[0, 7], -1, -1] = np.nan
    with pytest.raises(bw.BadInput, match='combine="nansum"'):
        bw.apply(total, sst, classes, combine="sum", blocks={"time": 43}, processes=2)


def test_a_nan_of_the_functions_own_is_not_taken_for_an_empty_bin():
    def total(a):
        return a.where(a < 7).groupby_bins(a, [-1, 10]).sum(skipna=False)

    field = xr.DataArray(np.arange(8.), dims="x", name="a")
    with contextlib.suppress(bw.BadInput):
        assert bw.apply(total, field, combine="sum", blocks={"x": 8}, processes=1).isnull().all()


def test_a_block_of_nothing_but_gaps_is_not_taken_for_empty_bins():
    def total(a, skipna):
        return a.groupby_bins("lat", [-200, -100, 0, 100]).sum(..., skipna=skipna)

    sst = ocean().sst.fillna(1)
    sst[:43] = np.nan
    check(lambda a: total(a, True), sst, combine="sum", blocks={"time": 43})
    check(lambda a: total(a, False), sst, combine="sum", blocks={"time": 43})
    sst[1:] = 1
    with pytest.raises(bw.BadInput, match='combine="nansum"'):
        bw.apply(total, sst, kwargs={"skipna": False}, combine="sum", blocks={"time": 43}, processes=2)
