"""bw.reduce with Datasets, many dimensions, weights, medians and lists, against xarray. See also test_statistics.py.

REDUCE_SEEDS=2000 makes a longer search.
"""

import json
import os

import numpy as np
import pytest
import xarray as xr
from xarray.groupers import BinGrouper, TimeResampler, UniqueGrouper

import blockwork as bw
from blockwork._calls import _long_records
from random_fields import TYPES, random_values, stored

HOWS = ["sum", "mean", "std", "var", "min", "max", "count", "median"]
WEIGHTED = HOWS[:4]
DIMS = ["time", "member", "depth", "lat", "lon", "band"]
pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore:Consolidated metadata")
if_xarray_reduces_dates = pytest.mark.skipif(
    "day" not in xr.Dataset({"day": ("time", np.zeros(1, "M8[ns]"))}).mean(), reason="this xarray leaves them out")


def by_xarray(field, how, dim, by=None, weights=None):
    if isinstance(how, list):
        each = [by_xarray(field, one, dim, by, weights) for one in how]
        return xr.concat([one.transpose(*each[0].dims) for one in each], xr.DataArray(how, dims="statistic"))
    if weights is not None:
        field = field.broadcast_like(weights).transpose(*field.dims, ...)
    exact = field if how in ("min", "max", "count") else field.astype("f8")
    with xr.set_options(use_flox=False):
        if weights is None or how not in WEIGHTED:
            return getattr(exact if by is None else exact.groupby(by), how)(dim)
        if by is None:
            return getattr(exact.weighted(weights.astype("f8")), how)(dim)
        both = xr.Dataset({"field": exact, "weights": weights.astype("f8").broadcast_like(exact.time)})
        return both.groupby(by).map(lambda group: getattr(group.field.weighted(group.weights), how)(dim))


def check(result, field, how, dim, by=None, weights=None):
    expected = by_xarray(field, how, dim, by, weights).transpose(*result.dims)
    scale = float(abs(field.astype("f8")).fillna(0).max())
    for one in np.atleast_1d(how):
        ours, theirs = (array.sel(statistic=one) if isinstance(how, list) else array for array in (result, expected))
        if one in WEIGHTED:
            error = {"sum": scale * field.size * 100, "var": scale * float(theirs.max() ** 0.5 + scale * 1e-14)}
            xr.testing.assert_allclose(ours, theirs, rtol=1e-10, atol=1e-14 * np.nan_to_num(error.get(one, scale)))
        else:
            xr.testing.assert_equal(ours, theirs)
    assert result.dtype == expected.dtype.newbyteorder("=") and result.attrs == field.attrs


def some_of(random, items, least=1):
    return random.permutation(items)[:random.integers(least, len(items) + 1)].tolist()


def variable_on(random, sizes, dims):
    values = random_values(random, [sizes[dim] for dim in dims], random.choice(TYPES))
    return xr.DataArray(values, dims=dims, name="sst", attrs={"units": "K"})


@pytest.mark.parametrize("seed", range(int(os.environ.get("REDUCE_SEEDS", 24))))
def test_a_random_reduction(tmp_path, seed):
    random = np.random.default_rng(seed)
    dims = random.permutation(["time", *some_of(random, DIMS[1:], 0)]).tolist()
    sizes = {dim: int(random.integers(1, [0, 2000, 100, 25, 11, 7, 6][len(dims)])) for dim in dims}
    coords = {"time": xr.date_range("2001-11-20", periods=sizes["time"], freq="19D",
                                    calendar="standard" if seed % 5 else "noleap")}
    fields = {"sst": variable_on(random, sizes, dims).assign_coords(coords)}
    dim, by, weights = some_of(random, dims), None, None
    how = some_of(random, HOWS) if random.random() < 0.5 else str(random.choice([*HOWS, "median", "median"]))
    if "time" in dim and random.random() < 0.5:
        by = str(random.choice(["time.month", "time.season"]))
    if "median" not in how and set(np.atleast_1d(how)) & set(WEIGHTED) and random.random() < 0.6:
        along = some_of(random, dims)
        weights = xr.DataArray(random.integers(0, 4, [sizes[one] for one in along]) / 3, dims=along)
        weights = weights.assign_coords(coords if "time" in along else {})
    source = stored(random, fields["sst"], tmp_path / "in")
    if is_dataset := random.random() < 0.4:  # with a variable that lacks some dimensions, and has one of its own
        own = random.permutation(sorted({*some_of(random, dims, 0), *dim, "lon_u"})).tolist()
        fields["u"] = variable_on(random, sizes | {"lon_u": 5}, own)
        source = xr.Dataset({"sst": source, "u": fields["u"]}, attrs={"title": "ocean"})
        fields["u"] = source.u
    output = random.choice([None, tmp_path / "out.nc", tmp_path / "out.zarr"])
    blocks = random.choice([None, *({one: int(random.integers(1, min(sizes[one], 3) + 1)) for one in divided}
                                    for divided in (dims, dims, [one for one in dims if one not in dim]))])
    faults = dict(machines=3, kill=f"m1@{random.integers(1, 4)}") if seed % 6 == 5 else {}

    result = bw.reduce(source, how, dim, by, output, weights=weights, blocks=blocks, processes=2, **faults)
    for name, field in fields.items():
        check(result[name] if is_dataset else result, field, how, dim, by, weights)
    if weights is None and not isinstance(how, list):
        expected = by_xarray(xr.Dataset(fields) if is_dataset else fields["sst"], how, dim, by)
        assert all(result[name].dims == expected[name].dims for name in fields) if is_dataset else (
            result.dims == expected.dims)
    if output:
        written = xr.load_dataset(output)
        xr.testing.assert_equal(written, result if is_dataset else result.to_dataset())
        assert all(one.chunks or not one.dims for one in (result.values() if is_dataset else [result]))
        assert not is_dataset or written.attrs["title"] == result.attrs["title"] == "ocean"


def ocean(shape=(40, 12, 30)):
    random = np.random.default_rng(1)
    values = random.normal(290, 3, shape).astype("f4")
    values[:, :3, :5] = values[random.random(shape) < 0.1] = np.nan
    coords = {"time": xr.date_range("2001-01-01", periods=shape[0], freq="11D"), "lat": np.linspace(-60, 60, shape[1])}
    return xr.DataArray(values, coords, ("time", "lat", "lon"), "sst", {"units": "K"})


@pytest.mark.parametrize("output, by", [(None, None), ("out.nc", "time.month"), ("out.zarr", None)])
@if_xarray_reduces_dates
def test_a_dataset_as_a_model_writes_it(tmp_path, output, by):
    sst = ocean()
    model = xr.Dataset({"time_bounds": (("time", "bound"), np.stack([sst.time, sst.time + 2000], 1)), "sst": sst,
                        "floor": sst[0].drop_vars("time"), "note": ("time", ["x"] * 40), "crs": ((), 4326.0, {"a": 1})})
    result = bw.reduce(model, "mean", "time", by, output and tmp_path / output, processes=2)
    with xr.set_options(use_flox=False):
        exact = model.assign(sst=sst.astype("f8"))
        expected = (exact.groupby(by) if by else exact).mean("time", keep_attrs=True)
    assert list(result) == list(expected) == ["time_bounds", "sst", "floor", "crs"] and result.crs.attrs == {"a": 1}
    for found in [result, xr.load_dataset(tmp_path / output)] if output else [result]:
        xr.testing.assert_allclose(found, expected, rtol=1e-12)


@pytest.fixture
def chunks_inflated(capfd):
    """By the last job. Its outcome also counts what this process has read before, so that is taken off."""
    def in_last_outcome():
        return json.loads(capfd.readouterr().out).get("input", {}).get("chunks_inflated", 0)

    bw.top(xr.DataArray([1]), 1, processes=1, json=True)
    before = in_last_outcome()
    return lambda: in_last_outcome() - before


def test_a_list_of_statistics_inflates_each_chunk_once(tmp_path, chunks_inflated):
    ocean().to_zarr(tmp_path / "sst.zarr", encoding={"sst": dict(chunks=(4, 12, 30))})
    sst = xr.open_zarr(tmp_path / "sst.zarr").sst
    result = bw.reduce(sst, HOWS, "time", processes=2, json=True)
    assert chunks_inflated() == 10
    assert result.dims == ("statistic", "lat", "lon")
    check(result, ocean(), HOWS, "time")


@pytest.mark.parametrize("blocks", [{"place": 2}, {"time": 3}], ids=["selected", "searched for"])
def test_the_medians_of_awkward_values(blocks):
    random, size = np.random.default_rng(0), 20_000
    columns = [random.normal(size=size) * 10 ** random.uniform(-300, 300, size), np.arange(size) ** 3.0,
               np.append(1 + 1e-15 * random.integers(9, size=size - 1), -1e30), np.full(size, np.nan),
               np.where(random.random(size) < 0.8, -0.0, random.normal(size=size)), -abs(np.arange(size) - 9e3),
               np.repeat([-np.inf, np.inf], size // 2), np.repeat([1.0, 2.0], size // 2),
               np.append(np.full(size - 1, 1.7e308), np.nan)]
    field = xr.DataArray(columns, dims=("place", "time"))
    np.testing.assert_array_equal(bw.reduce(field, "median", "time", blocks=blocks, processes=2),
                                  list(map(np.nanmedian, columns)))


@pytest.mark.parametrize("dim, blocks", [(["lat", "lon"], {"time": 7}), ("lat", {"lat": 2, "lon": 4}), (None, None)])
def test_classes_that_vary_along_a_kept_dimension(dim, blocks):
    field = (ocean().fillna(0) * 100).astype("i8")
    density = ocean().roll(lon=7).rename("density") + (field.time.dt.month - 6).drop_vars("time")
    edges = [270, 280, 288, 290, 300]
    result = bw.reduce(field.assign_coords(density=density.chunk(time=9)), ["sum", "max", "count", "median"], dim,
                       {"density": BinGrouper(edges)}, blocks=blocks, processes=2)
    assert result.dims == ("statistic", *field.sum(dim).dims, "density_bins")
    for i in range(4):
        inside = field.where((density > edges[i]) & (density <= edges[i + 1]))
        expected = by_xarray(inside, ["sum", "max", "count", "median"], dim)
        np.testing.assert_array_equal(result[..., i], expected.where(inside.count(dim) > 0))  # as flox gives


def test_a_map_of_basins_may_vary_along_a_kept_dimension():
    sst = ocean().assign_coords(basin=(("lat", "lon"), np.random.default_rng(0).choice([1, 5, np.nan], (12, 30))))
    result = bw.reduce(sst, "mean", "lat", by="basin", blocks={"lat": 2, "lon": 7}, processes=2)
    for basin in 1, 5:
        np.testing.assert_allclose(result.sel(basin=basin), sst.astype("f8").where(sst.basin == basin).mean("lat"))


def test_weights_may_be_negative_and_may_cancel():
    field = xr.DataArray([[1e9 + 1, 1e9 + 2, 1e9 + 4, 1e9 + 7], [1, 2, np.nan, np.nan]], dims=("y", "x"))
    weights = xr.DataArray([1, -1, 3, 2], dims="x")
    result = bw.reduce(field, WEIGHTED, "x", weights=weights, blocks={"x": 2}, processes=2)
    xr.testing.assert_allclose(result[[0, 1]], by_xarray(field, ["sum", "mean"], "x", None, weights), rtol=1e-15)
    xr.testing.assert_allclose(result[2:], by_xarray(field - 1e9, ["std", "var"], "x", None, weights), rtol=1e-14)


def test_a_lazy_weight_that_is_nan_fails_the_job():
    with pytest.raises(bw.BadInput, match="a weight is NaN"):
        bw.reduce(ocean(), "mean", weights=ocean().chunk(), processes=2)


def test_a_death_during_a_search_changes_no_bit(tmp_path, capfd):
    sst, how, blocks = ocean(), ["var", "median"], {"time": 10, "lat": 2}
    calm = bw.reduce(sst, how, ["time", "lon"], "time.season", blocks=blocks, processes=2)
    xr.testing.assert_identical(calm, bw.reduce(sst, how, ["time", "lon"], "time.season", tmp_path / "out.zarr",
                                                blocks=blocks, machines=3, processes=2, kill="m1@9", json=True))
    assert json.loads(capfd.readouterr().out)["recoveries"] > 0


def test_a_search_passes_the_check():
    """Its merges have only some receivers, and are followed by others."""
    check(bw.reduce(ocean(), ["std", "median"], "time", blocks={"time": 20}, check=True), ocean(), ["std", "median"],
          "time")


def test_medians_weights_and_lists_are_steps_of_a_plan(run):
    sst, area = ocean(), np.cos(np.radians(ocean().lat))
    job = bw.Job.like(sst, blocks={"time": 5, "lat": 2})
    job.load(sst)
    job.reduce(None, ["median", "min"], "time", receive=lambda cells, both: (cells - both[0]) / both[1])
    mean = job.reduce(None, "mean", ["lat", "lon"], weights=area)
    scaled = (sst - sst.astype("f8").median("time")) / sst.min("time")
    np.testing.assert_allclose(run(job).get(mean), scaled.weighted(area).mean(["lat", "lon"]), rtol=1e-10)


@pytest.mark.parametrize("mistake, message", [
    (lambda sst: bw.reduce(sst, [], "time"), "`how` must be one of"),
    (lambda sst: bw.reduce(sst, ["min", "min"], "time"), "names min twice"),
    (lambda sst: bw.reduce(sst.rename(lat="statistic"), ["min"], "time"), "adds the dimension statistic"),
    (lambda sst: bw.reduce(sst, ["mean", "median"], weights=sst.lat), "`weights` apply to sum"),
    (lambda sst: bw.reduce(sst, "quantile", "time"), "go together"),
    (lambda sst: bw.reduce(sst, "quantile", "time", q=90), "from 0 to 1"),
    (lambda sst: bw.reduce(sst, "mean", by={"time": "fortnight"}), "cannot be grouped"),
    (lambda sst: bw.reduce(sst, "max", weights=sst.lat), "`weights` apply to sum"),
    (lambda sst: bw.reduce(sst, "mean", weights=sst[0]), "a weight is NaN"),
    (lambda sst: bw.reduce(sst, "mean", weights=sst.lat[::-1]), "different coordinates along lat"),
    (lambda sst: bw.reduce(sst, "mean", weights=sst.lat.values), "weights is a NumPy array"),
    pytest.param(lambda sst: bw.reduce(sst.to_dataset().assign(day=sst.time), "std", "time"), r"drop_vars\('day'\)",
                 marks=if_xarray_reduces_dates),
    (lambda sst: bw.reduce(sst.chunk().expand_dims(member=10**6), "mean", "time", memory="1G"), "give `output`"),
])
def test_a_mistake_is_refused_before_the_job(monkeypatch, mistake, message):
    monkeypatch.delattr(bw.Job, "run")
    with pytest.raises(bw.BadInput, match=message):
        mistake(ocean())


def test_the_weights_dimension_replaces_a_scalar_coordinate_of_its_name():
    weights = xr.DataArray([[1., 2.], [3., 4.]], {"lat": [0, 1], "lon": [10, 20]})
    field = weights.isel(lon=0) + 5
    xr.testing.assert_allclose(bw.reduce(field, "mean", "lat", weights=weights, processes=1),
                               field.weighted(weights).mean("lat"))


@pytest.mark.parametrize("blocks", [{"lat": 3}, {"lon": 7}, {"time": 3}], ids=["sorted", "selected", "searched for"])
@pytest.mark.parametrize("by, q, dtype", [(None, 0.9, "f4"), ("time.season", [0.5, 0, 0.1, 0.11, 1], "f8"),
                                          ("time.month", [0.3], "i8")])
def test_quantiles_are_those_of_numpy_to_the_bit(blocks, by, q, dtype):
    sst = (ocean((77, 5, 37)) if dtype != "i8" else ocean((77, 5, 37)).fillna(0)).astype(dtype)
    with xr.set_options(use_flox=False):
        expected = (sst.astype("f8").groupby(by) if by else sst.astype("f8")).quantile(q, "time")
    result = bw.reduce(sst, "quantile", "time", by, q=q, blocks=blocks, processes=2)
    xr.testing.assert_equal(result, expected.transpose(*result.dims))


def test_a_network_sorts_every_number_of_values():
    group = np.repeat(np.arange(70), np.arange(1, 71))
    field = xr.DataArray(np.random.default_rng(0).random((len(group), 17)), {"group": ("time", group)}, ("time", "x"))
    q = np.linspace(0, 1, 70)
    result = bw.reduce(field, "quantile", by="group", q=q, blocks={"x": 1}, processes=1)
    for i in range(70):
        np.testing.assert_array_equal(result[:, i], np.quantile(field.values[group == i], q, 0))


@pytest.mark.parametrize("by, output, faults", [
    ("time.month", None, dict(machines=3, kill="m1@0")), ({"time": "MS"}, "out.zarr", dict(machines=3, kill="m1@1")),
    ({"time": "7D"}, "out.nc", {}), (["time.year", "time.month"], "out.zarr", {})])
def test_blocks_may_divide_the_groups(tmp_path, capfd, monkeypatch, by, output, faults):
    sst, grids, run = ocean((66, 140, 200)), [], bw.Job.run
    monkeypatch.setattr(bw.Job, "run", lambda job, *rest: grids.append(job.grid.cells) or run(job, *rest))
    model = xr.Dataset({"sst": sst, "index": sst[:, 9, 9].drop_vars("lat")})
    how = ["mean", "count", "max", "median"]
    result = bw.reduce(model, how, "time", by, output and tmp_path / output, processes=2, json=True, **faults)
    assert grids[0][0] == result["index"].size // 4
    assert (json.loads(capfd.readouterr().out)["recoveries"] > 0) == bool(faults)
    for name in model:
        check(result[name], model[name], how, "time", {"time": TimeResampler(by["time"])} if type(by) is dict else by)


def test_a_long_record_slides_through_a_death(monkeypatch, capfd):
    monkeypatch.setattr(_long_records, "WINDOW_CELLS", 500)
    sst, windows, run = ocean((80, 12, 30)), [], bw.Job.run
    monkeypatch.setattr(bw.Job, "run", lambda job, *rest: windows.append(job.grid.window_count) or run(job, *rest))
    area = np.cos(np.radians(sst.lat))
    result = bw.reduce(sst, WEIGHTED, ["lat", "lon"], weights=area, machines=3, processes=1, kill="m0@0", json=True)
    assert windows == [40] and json.loads(capfd.readouterr().out)["recoveries"] > 0
    check(result, sst, WEIGHTED, ["lat", "lon"], None, area)


@pytest.mark.parametrize("grouper", [
    lambda: BinGrouper([0, 1, 2.5, 4]), lambda: BinGrouper([0, 1, 2.5, 4], right=False),
    lambda: BinGrouper([0, 0.1, 4], include_lowest=True), lambda: BinGrouper([-np.inf, 1, np.inf]),
    lambda: BinGrouper([-np.inf, 1, 2, np.inf], right=False), lambda: BinGrouper([0, 2, 4], labels=["light", "dense"]),
    lambda: UniqueGrouper(labels=np.array([0., 2.5, 4]))])
def test_values_on_the_edges_of_lazy_classes_go_where_xarray_puts_them(grouper):
    sst = ocean()
    values = np.random.default_rng(0).choice(np.float32([-np.inf, 0, 0.1, 1, 2, 2.5, 4, 5, np.inf, np.nan]), sst.shape)
    sst = sst.assign_coords(rho=(sst.dims, values))
    result = bw.reduce(sst.chunk(time=7), ["sum", "count"], by={"rho": grouper()}, blocks={"lat": 3}, processes=2)
    check(result, sst, ["sum", "count"], None, {"rho": grouper()})


@pytest.mark.parametrize("output", ["out.nc", "out.zarr"])
def test_numbers_whose_units_are_a_time_stay_numbers_in_a_dataset(tmp_path, output):
    onsets = xr.Dataset({"onset": (("year", "x"), [[3.0, 4], [5, 9]], {"units": "days since 2000-01-01"})})
    assert bw.reduce(onsets, "median", "x", output=tmp_path / output, processes=1).onset.values.tolist() == [3.5, 7]


def test_opposite_infinities_in_two_blocks_sum_to_nan():
    assert np.isnan(bw.reduce(xr.DataArray([np.inf, -np.inf], dims="x"), "sum", blocks={"x": 2}, processes=1))


def record_without_february():
    days = xr.date_range("2001", periods=70)[np.r_[:5, 65:70]]
    return xr.Dataset({"sst": (("time", "y", "x"), np.arange(120.).reshape(10, 3, 4)), "crs": 4326,
                       "floor": (("y", "x"), np.arange(12).reshape(3, 4)), "width": ("y", [1., 2, 4])},
                      {"time": days, "y": [0, 1, 5], "basin": (("y", "x"), np.arange(12).reshape(3, 4) // 5)})


@pytest.mark.parametrize("how, output", [("mean", None), ("count", None), ("max", "out.nc"), ("count", "out.zarr")])
@pytest.mark.parametrize("dim, bins", [(None, None), (["time", "x"], None), (..., [-1, 2, 3, 6])])
def test_an_empty_group_is_nan_in_a_variable_without_its_dimension_too(tmp_path, how, output, dim, bins):
    def by():
        return {"time": xr.groupers.TimeResampler("MS")} | ({"y": xr.groupers.BinGrouper(bins)} if bins else {})

    data = record_without_february().assign(height=("x", [1, 2, 3, 4]))
    with xr.set_options(use_flox=False):
        expected = getattr(data.groupby(by()), how)(dim)
    result = bw.reduce(data, how, dim, by=by(), output=output and tmp_path / output, blocks={"y": 2}, processes=1)
    for name, one in expected.items():
        assert one.isnull().any()
        xr.testing.assert_allclose(result[name].variable, one.variable)


@pytest.mark.parametrize("by, remedy", [("time.month", "leave out `by`"), ("basin", r"drop_vars\('width'\)")])
def test_a_variable_that_xarray_would_broadcast_along_kept_groups_is_refused(by, remedy):
    with pytest.raises(bw.BadInput, match=remedy):
        bw.reduce(record_without_february(), "mean", "x", by=by)
