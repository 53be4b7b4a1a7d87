"""bw.reduce, bw.quantile, bw.histogram and bw.top, against xarray and NumPy."""

import itertools
import json
import os
import operator
import sys

import numpy as np
import pytest
import xarray as xr
from xarray.groupers import BinGrouper, TimeResampler, UniqueGrouper

import blockwork as bw
from footprint import Footprint
from harness import BLOCKWORK
from random_fields import random_blocks, random_field, stored

HOWS = ["sum", "mean", "std", "min", "max", "count"]
pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore:Consolidated metadata")


@pytest.fixture
def options(tmp_path):
    """Gives the run options for one more job."""
    numbers = itertools.count()
    return lambda **more: dict(machines=1, processes=2, dir=tmp_path / f"job{next(numbers)}") | more


def reduced_by_xarray(field, how, dim, by=None):
    exact = field if how in ("min", "max", "count") else field.astype("f8")
    with xr.set_options(use_flox=False):
        return getattr(exact if by is None else exact.groupby(by), how)(dim)


def check_reduced(result, field, how, dim, by=None, is_from_file=False):
    expected = reduced_by_xarray(field, how, dim, by)
    assert result.dims == expected.dims and result.attrs == field.attrs
    if how in ("min", "max", "count"):
        xr.testing.assert_equal(result, expected)
        assert is_from_file or result.dtype == expected.dtype.newbyteorder("=")
    else:
        scale = float(abs(field.astype("f8")).fillna(0).max()) * (field.size if how == "sum" else 1)
        xr.testing.assert_allclose(result, expected, rtol=1e-11, atol=1e-14 * scale)
        assert result.dtype == "f8"


def check_order_statistics(source, field, q, bins, k, options):
    values = field.values.astype("f8").ravel()
    np.testing.assert_array_equal(bw.quantile(source, q, **options()), np.nanquantile(values, q), strict=True)
    present = np.flatnonzero(~np.isnan(values))
    for mine, theirs in zip(bw.histogram(source, bins, **options()), np.histogram(values[present], bins)):
        np.testing.assert_array_equal(mine, theirs, strict=True)
    exact = field.values.ravel()
    ids = present[::-1][np.argsort(exact[present[::-1]], kind="stable")[::-1][:k]]
    best = bw.top(source, k, **options())
    assert list(best.columns) == ["id", "value"] and best["id"].dtype == "i8"
    assert best["id"].tolist() == ids.tolist() and best["value"].tolist() == exact[ids].tolist()


@pytest.mark.parametrize("seed", range(36))
def test_a_reduction_of_a_random_field(tmp_path, options, seed):
    random = np.random.default_rng(seed)
    field, how = random_field(random), HOWS[seed % 6]
    dim = random.permutation(field.dims)[:random.integers(1, field.ndim + 1)].tolist()
    by = random.choice([None, "time.month", "time.season"])
    output = random.choice([None, None, tmp_path / "out.nc", tmp_path / "out.zarr"])
    result = bw.reduce(stored(random, field, tmp_path / "in"), how, dim, by, output,
                       blocks=random_blocks(random, field), **options())
    by = by if "time" in dim else None
    check_reduced(result, field, how, dim, by, is_from_file=bool(output))
    if output:
        xr.testing.assert_equal(xr.open_dataarray(output).astype(result.dtype), result)


@pytest.mark.parametrize("seed", range(16))
def test_the_quantiles_histogram_and_top_of_a_random_field(tmp_path, options, seed):
    random = np.random.default_rng(seed)
    field = random_field(random)
    blocks, values = random_blocks(random, field), field.values.astype("f8")
    is_wide = field.dtype.kind in "iu" and values.max() > 2**53  # for which NumPy refuses narrow bins
    bins = (np.sort([*random.choice(np.nan_to_num(values).ravel(), 6), -np.inf]) if seed % 2 or is_wide
            else int(random.integers(1, 50)))
    check_order_statistics(stored(random, field, tmp_path / "in"), field,
                           random.choice([0.0, 0.5, 1.0, *random.random(5)], [(), (7,), (2, 2)][seed % 3]),
                           bins, int(random.choice([1, 10, 5000])), lambda: options(blocks=blocks))


@pytest.mark.parametrize("name, make", {
    "noise": lambda random, size: random.normal(size=size),
    "every magnitude": lambda random, size: random.normal(size=size) * 10 ** random.uniform(-300, 300, size),
    "a ramp": lambda random, size: np.arange(size) ** 3.0,
    "a cluster and an outlier": lambda random, size: np.append(1 + 1e-9 * random.random(size - 1), -1e30),
    "mostly zero": lambda random, size: np.where(random.random(size) < 0.8, -0.0, random.normal(size=size)),
    "infinities": lambda random, size: random.choice([-np.inf, 1, 2, np.inf], size),
    "nothing": lambda random, size: np.full(size, np.nan),
}.items())
def test_quantiles_of_more_values_than_one_pass_can_count(options, name, make):
    values, q = make(np.random.default_rng(0), 5_000_000), np.linspace(0, 1, 41)
    found = bw.quantile(xr.DataArray(values), q, blocks={"dim_0": 3}, **options())
    np.testing.assert_array_equal(found, np.nanquantile(values, q))


def ocean(shape=(60, 40, 50)):
    random = np.random.default_rng(1)
    values = random.normal(290, 3, shape).astype("f4")
    values[:, :3, :5] = values[random.random(shape) < 0.1] = np.nan
    coords = {"time": xr.date_range("2001-01-01", periods=shape[0], freq="11D"), "lat": np.linspace(-60, 60, shape[1]),
              "basin": (("lat", "lon"), random.choice([1, 5, 7, np.nan], shape[1:]))}
    return xr.DataArray(values, coords, ("time", "lat", "lon"), "sst", {"units": "K"})


@pytest.mark.parametrize("output", [None, "out.nc", "out.zarr"])
@pytest.mark.parametrize("dim, by", [
    (None, lambda sst: None),
    (None, lambda sst: "basin"),
    (..., lambda sst: (sst.lat > 0).rename("north")),
    (["lat", "lon"], lambda sst: {"lat": BinGrouper([-90, -80, 0, 30])}),
    ("time", lambda sst: {"time": TimeResampler("1W")}),
    ("time", lambda sst: ["time.year", "time.season"]),
    (..., lambda sst: {"basin": UniqueGrouper(), "time": TimeResampler("1YS")}),
])
def test_whatever_groupby_takes(tmp_path, options, dim, by, output):
    sst = ocean()
    result = bw.reduce(sst, "mean", dim, by(sst), output and tmp_path / output, blocks={"time": 3, "lon": 7},
                       **options())
    expected = reduced_by_xarray(sst, "mean", dim, by(sst))
    assert result.dims == expected.dims
    np.testing.assert_allclose(result, expected, rtol=1e-12)
    if not output:
        xr.testing.assert_allclose(result, expected)
    else:
        np.testing.assert_array_equal(xr.open_dataarray(tmp_path / output).transpose(*result.dims), result)
        assert not list(tmp_path.glob(".blockwork*"))


def test_an_empty_group_of_integers_has_no_extreme(tmp_path, options):
    field = xr.DataArray(np.arange(6), {"x": np.arange(6)})
    result = bw.reduce(field, "max", "x", {"x": BinGrouper([-1, 2, 2.5, 9])}, tmp_path / "out.nc", **options())
    np.testing.assert_array_equal(result, [2, np.nan, 5])


def test_a_standard_deviation_keeps_its_digits_beside_a_large_mean(options):
    values = 1e9 + np.random.default_rng(0).normal(size=(300, 700))
    for dim in "dim_0", "dim_1":
        result = bw.reduce(xr.DataArray(values), "std", dim, blocks={"dim_0": 7, "dim_1": 3}, **options())
        np.testing.assert_allclose(result, xr.DataArray(values - 1e9).std(dim), rtol=1e-13)


def test_a_death_changes_no_bit(tmp_path, options, capfd):
    ocean().to_netcdf(tmp_path / "sst.nc", encoding={"sst": dict(zlib=True, chunksizes=(7, 16, 50))})
    sst, blocks = xr.open_dataset(tmp_path / "sst.nc", chunks={}).sst, {"time": 12, "lat": 3}

    def dying():
        return options(blocks=blocks, machines=3, kill="m1@1", json=True)

    calm = bw.reduce(sst**2, "std", "time", "time.month", blocks=blocks, **options())
    xr.testing.assert_identical(bw.reduce(sst**2, "std", "time", "time.month", **dying()), calm)
    xr.testing.assert_equal(bw.reduce(sst**2, "std", "time", "time.month", tmp_path / "out.zarr", **dying()), calm)
    check_order_statistics(sst, ocean(), [0.1, 0.5], 20, 100, dying)
    assert [json.loads(line)["recoveries"] > 0 for line in capfd.readouterr().out.splitlines()] == [True] * 5


def test_65536_blocks(options):
    sst, blocks = ocean((64, 64, 70)), {"time": 64, "lat": 32, "lon": 32}
    result = bw.reduce(sst, "mean", ["time", "lon"], "time.season", blocks=blocks, **options())
    check_reduced(result, sst, "mean", ["time", "lon"], "time.season")
    check_order_statistics(sst, sst, [0.1, 0.5], np.arange(280.0, 300), 100, lambda: options(blocks=blocks))


LARGE = """
    import numpy as np, xarray as xr, blockwork as bw
    day, row = xr.open_zarr("day.zarr").day, xr.DataArray(np.arange(1024, dtype="f4") / 1024, dims="lon")
    field = day + row
    assert (bw.reduce(field, "mean", "time") == 127.5 + row).all()
    assert (bw.reduce(field, "max", "lon", output="max.zarr") == day.time + 1023 / 1024).all()
    assert bw.quantile(field, 0.25) == 64 - 0.25 / 1024
    assert bw.histogram(field, [0, 1, 256])[0].tolist() == [1 << 20, 255 << 20]
    assert bw.top(field, 2)["id"].tolist() == [(255 << 20) + 1023, (255 << 20) + 2047]
    rise = bw.map_overlap(lambda a: a - np.roll(a, 1, 0), field, depth={"time": 1, "lat": 0, "lon": 0}, fill=-1,
                          output="rise.zarr")
    assert (rise[1::51] == 1).all() and (rise[0] == 1 + row).all()
"""


def test_an_input_larger_than_memory(jobs, script):
    """It has 1 GB of cells."""
    time = xr.DataArray(np.arange(256, dtype="f4"), {"time": np.arange(256)}, name="day")
    time.expand_dims(lat=1024, axis=1).to_zarr(jobs.folder / "day.zarr")
    job = jobs.spawn([sys.executable, script(LARGE), "--processes", "2", "--memory", "450M"], jobs.folder,
                     cwd=jobs.folder)
    peak = Footprint(job.process).peak_mb()
    assert job.wait() == 0, job.stderr
    assert peak <= 450


def test_a_count_and_a_stacked_dimension_can_be_written(tmp_path, options):
    sst = ocean().drop_vars("basin").assign_coords(lon=np.arange(50)).stack(cell=["lat", "lon"])
    assert bw.reduce(sst, "count", ..., output=tmp_path / "all.zarr", **options()) == sst.count()
    xr.testing.assert_equal(bw.reduce(sst, "count", "time", output=tmp_path / "each.nc", **options()),
                            sst.count("time").reset_index("cell"))


def test_the_statistics_are_steps_of_a_plan_of_ones_own(run):
    sst = ocean()
    job = bw.Job.like(sst, blocks={"time": 4, "lat": 3}, ghost={"lat": 1})
    job.load(lambda block: {"sst": block.read(sst, np.nan)}, rereadable=sst)
    job.reduce("sst", "mean", "time", receive=lambda tile, mean, block: {"anomaly": tile["sst"][block.interior] - mean})
    limit = job.quantile("anomaly", 0.9)
    warm = job.merge(lambda tile, block: np.sum(tile["anomaly"] > block.get(limit)), operator.add)
    with job.when(lambda now: now.get(limit) > 0):
        counts = job.histogram(lambda tile: abs(tile["anomaly"]), 4, (0, 8))
    best, monthly = job.top(sst, 3), job.reduce("anomaly", "max", ["time", "lon"], by=sst.time.dt.month)
    result = run(job, machines=3, kill="m2@3")

    anomaly = sst - sst.astype("f8").mean("time")
    assert result.recoveries > 0 and result.get(limit) == pytest.approx(np.nanquantile(anomaly, 0.9), 1e-12)
    assert result.get(warm) == (anomaly > result.get(limit)).sum()
    assert result.get(counts)[0].tolist() == np.histogram(abs(anomaly), 4, (0, 8))[0].tolist()
    assert result.get(best)["id"][0] == np.nanargmax(sst)
    np.testing.assert_allclose(result.get(monthly), anomaly.groupby("time.month").max(["time", "lon"]), rtol=1e-12)


def test_steps_cover_a_window_inside_each_window_and_the_grid_outside(run):
    sst = ocean()
    job = bw.Job(sst.sizes, blocks=(7, 2, 1), windows=bw.Windows("time", 2))
    job.load(lambda: [], rereadable=sst)
    with job.each_window():
        highest = job.top(sst, 1)
        job.each(lambda seen, block: seen.append(block.get(highest)["id"][0]))
    seen = job.gather(lambda seen, block: seen if block.id == 0 else None)
    median, mean = job.quantile(sst, 0.5), job.reduce(sst, "mean", "time")
    result = run(job)
    assert len(set(result.get(seen))) == 4 and np.nanargmax(sst) in result.get(seen)
    assert result.get(median) == np.nanmedian(sst.astype("f8"))
    xr.testing.assert_allclose(result.get(mean), sst.astype("f8").mean("time"))


@pytest.mark.parametrize("mistake, message", [
    (lambda sst: bw.reduce(sst, "mode", "time"), "`how` must be one of sum, mean, std, min, max, count"),
    (lambda sst: bw.reduce(sst, "mean", "day"), "`dim` names 'day'.*time, lat, lon"),
    (lambda sst: bw.reduce(sst, "mean", []), "`dim` names"),
    (lambda sst: bw.reduce(sst, "mean", "time", by="moon"), "cannot be grouped by moon"),
    (lambda sst: bw.reduce(sst, "mean", "time", by="lat.month"), "cannot be grouped by lat.month"),
    (lambda sst: bw.reduce(sst, "mean", "time", by=sst.time.dt.month[1:]), "cannot be grouped"),
    (lambda sst: bw.reduce(sst, "mean", output="/no/such/folder/mean.nc"), "there is no folder"),
    (lambda sst: bw.reduce(sst, "mean", "time", skipna=False), "`skipna` is not an argument"),
    (lambda sst: bw.quantile(sst, 0.5, dim="time"), "`dim` is not an argument"),
    (lambda sst: bw.quantile(sst, 50), "from 0 to 1, and not 50"),
    (lambda sst: bw.quantile(sst, [np.nan]), "from 0 to 1"),
    (lambda sst: bw.histogram(sst, "auto"), "`bins` must be a number"),
    (lambda sst: bw.histogram(sst, [3, 2]), "do not fall"),
    (lambda sst: bw.histogram(sst, 0), "1 bin or more"),
    (lambda sst: bw.histogram(sst, 3, (2, 1)), "cannot make 3 bins"),
    (lambda sst: bw.top(sst, -1), "`k` must be a whole number"),
])
def test_a_mistake_is_refused_before_the_job(monkeypatch, mistake, message):
    monkeypatch.delattr(bw.Job, "run")
    with pytest.raises(bw.BadInput, match=message):
        mistake(ocean())


def test_the_same_steps_in_cpp_through_a_death(jobs):
    sst = ocean()
    sst.to_netcdf(jobs.folder / "sst.nc")
    outcome = jobs.start(jobs.folder / "sst.nc", jobs.folder, "--machines 3 --processes 2 --kill m1@2",
                         program=BLOCKWORK.parent / "statistics_job").outcome()
    values = sst.values.astype("f8")
    assert outcome["recoveries"] > 0 and outcome["highest"] == np.nanargmax(values)
    assert outcome["median"] == pytest.approx(np.nanmedian(values), 1e-9)
    assert outcome["first_bin"] == np.histogram(values[~np.isnan(values)], 4)[0][0]
    np.testing.assert_array_equal(xr.load_dataarray(jobs.folder / "rise.nc"), sst.roll(lon=-1) - sst.roll(lon=1))
    np.testing.assert_allclose(xr.load_dataarray(jobs.folder / "mean.nc"), np.nanmean(values, 0), rtol=1e-12)


@pytest.mark.parametrize("how, dtype", [("mean", "f4"), ("count", "f4"), ("max", "i4")])
@pytest.mark.parametrize("form", ["array", "name", "labels", "bins"])
def test_groups_as_large_as_the_field_are_left_to_the_workers(tmp_path, options, how, dtype, form):
    random, here, script = np.random.default_rng(0), [], os.getpid()
    field = xr.DataArray(random.integers(99, size=(6, 20, 30)).astype(dtype), dims=("time", "lat", "lon"))
    eddy = field.copy(data=random.choice([0, 1, 2, 7, np.nan], field.shape)).T.rename("eddy")

    def noting(cells):
        here.append(cells.size * (os.getpid() == script))
        return cells

    def reduce(eddy, **arguments):
        by = dict(array=eddy, name="eddy", labels={"eddy": xr.groupers.UniqueGrouper(labels=[7., 1., 5.])},
                  bins={"eddy": BinGrouper([-1, 1, 3, 4, 9])})[form]
        return bw.reduce(field.assign_coords(eddy=eddy), how, by=by, blocks={"time": 2, "lon": 4}, **arguments)

    lazy = eddy.copy(data=eddy.chunk(time=2).data.map_blocks(noting, meta=eddy.data[:0]))
    result = reduce(lazy, output=tmp_path / "out.nc" if form == "name" else None, **options())
    xr.testing.assert_identical(result.rename(None), reduce(eddy, **options()))
    # The script looks through them once, a chunk at a time, if it must find their labels or the empty ones.
    assert sum(here) <= field.size * ((form in ("array", "name")) + (dtype == "i4"))


def test_the_cells_of_a_quantile_are_found_in_the_analysts_own_iteration(run):
    job = bw.Job(cells=16, blocks=4)
    job.load(lambda: [])
    with job.repeat(2), job.repeat(3):
        highest = job.quantile(lambda state, block: block.read(np.arange(16.0)) + 100 * block.iteration, 1.0)
        job.each(lambda state, block: state.append(block.get(highest)))
    seen = job.gather(lambda state, block: state if block.id == 0 else None)
    assert run(job).get(seen) == [15, 115, 215] * 2


def test_each_pass_of_a_step_sees_the_same_random_cells(run):
    def noise(state, block):
        cells = np.random.default_rng(block.seed).normal(size=block.shape)
        assert state.setdefault("first", cells[0]) == cells[0]
        return cells

    job = bw.Job(cells=100_000, blocks=2)
    job.load(lambda: {})
    job.quantile(noise, 0.5)
    job.each(lambda state: state.clear())
    counts = job.histogram(noise, 4)
    assert run(job).get(counts)[0].sum() == 100_000


def test_the_quantiles_0_and_1_may_be_infinite(tmp_path):
    field = xr.DataArray([-np.inf, 1, 2, 3, np.inf])
    assert bw.quantile(field, [0, 1], processes=1, dir=tmp_path / "job").tolist() == [-np.inf, np.inf]


def test_a_deviation_passes_the_check(tmp_path):
    sst = xr.DataArray(np.random.default_rng(0).normal(20, 3, (16, 10)), dims=("time", "x"))
    found = bw.reduce(sst, "std", "time", blocks={"time": 8}, check=True, dir=tmp_path / "job")
    np.testing.assert_allclose(found, sst.std("time"))


@pytest.mark.parametrize("output", ["out.nc", "out.zarr"])
def test_numbers_whose_units_are_a_time_come_back_from_an_output_as_numbers(tmp_path, monkeypatch, output):
    monkeypatch.chdir(tmp_path)
    onset = xr.DataArray([[3.0, 4], [5, 9]], {"time": np.array(["2000", "2001"], "M8[ns]"), "x": [0, 1]},
                         attrs={"units": "days since 2000-01-01"})
    latest = bw.reduce(onset, "max", "x", output=output, processes=1)
    assert latest.values.tolist() == [4, 9] and latest.time.equals(onset.time)
    later = bw.map_overlap(lambda days: days + 1, onset, depth=0, output="later-" + output, processes=1)
    assert later.values.tolist() == [[4, 5], [6, 10]] and later.attrs["units"] == onset.units


def test_groups_that_would_only_drop_cells_are_refused():
    field = xr.DataArray(np.ones((3, 2)), {"basin": ("x", [1, np.nan])}, ("time", "x"))
    with pytest.raises(bw.BadInput, match="in no group"):
        bw.reduce(field, "mean", "time", by="basin")


@pytest.mark.parametrize("output", [None, "counts.nc"])
def test_a_group_without_cells_counts_nan_and_one_without_values_zero(tmp_path, options, output):
    sst = xr.DataArray([1., 2, np.nan, 4], {"time": np.array(["2000-01", "2000-01", "2000-03", "2000-04"], "M8[ns]")})
    found = bw.reduce(sst, "count", by={"time": TimeResampler("MS")}, output=output and tmp_path / output, **options())
    np.testing.assert_array_equal(found, [2, np.nan, 0, 1])


def test_the_count_of_a_group_without_cells_is_xarrays(options):
    sst = xr.DataArray([1., 2, 4], {"time": np.array(["2000-01", "2000-01", "2000-03"], "M8[ns]")})
    found = bw.reduce(sst, "count", by={"time": TimeResampler("MS")}, **options())
    np.testing.assert_array_equal(found, sst.groupby(time=TimeResampler("MS")).count())


@pytest.mark.parametrize("labels, counts", [([1, 2], [3, 1]), ([1, 5, 2], [3, np.nan, 1]), ([5], [np.nan])])
def test_counts_by_lazy_groups_are_integers_unless_one_has_no_cells(options, labels, counts):
    eddy = xr.DataArray([[1, 1], [1, 2]], dims=("y", "x")).chunk(y=1)
    field = xr.DataArray(np.ones((2, 2)), {"eddy": eddy}, ("y", "x"))
    found = bw.reduce(field, "count", by={"eddy": xr.groupers.UniqueGrouper(labels=labels)}, **options())
    np.testing.assert_array_equal(found.values, np.array(counts), strict=True)


def test_text_from_zarr_can_be_the_coordinate_of_another_output(tmp_path, options):
    sst = xr.DataArray(np.ones((2, 3)), {"basin": ["north", "süd"]}, ("basin", "x"))
    kept = bw.map_overlap(np.negative, sst, depth=0, output=tmp_path / "first.zarr", **options())
    assert list(bw.reduce(kept, "sum", "x", output=tmp_path / "second.zarr", **options()).basin) == ["north", "süd"]


@pytest.mark.parametrize("ending", [".nc", ".zarr"])
@pytest.mark.parametrize("name, attrs", [
    ("time", {"units": "months since 1955-01-01"}), ("time", {"units": "days since 2000-01-01"}),
    ("time", {"scale_factor": 0.5, "_FillValue": 1}), ("day of year", {})])
def test_a_lazy_result_has_the_coordinates_that_went_in(tmp_path, options, name, attrs, ending):
    sst = xr.DataArray(np.ones((3, 2)), {name: ("time", np.arange(3), attrs)}, ("time", "x"))
    xr.testing.assert_equal(bw.reduce(sst, "sum", "x", output=tmp_path / f"sums{ending}", **options()), sst.sum("x"))


def test_a_lone_extreme_of_float16_can_be_written_to_netcdf(tmp_path):
    field = xr.DataArray(np.array([0.5, 2.5], "f2"), dims="x")
    assert bw.reduce(field, "max", output=tmp_path / "max.nc", processes=1, dir=tmp_path / "job") == 2.5
    assert xr.load_dataarray(tmp_path / "max.nc") == 2.5
