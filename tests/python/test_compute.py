"""bw.compute against xarray's own compute, and what it reads, holds and leaves behind."""

import contextlib
import json
import os
import sys

import blockwork as bw
import dask
import numpy as np
import pytest
import xarray as xr
from footprint import Footprint
from random_fields import random_field, stored
from test_several_jobs import start_nodes

from blockwork._reading import _age, _lazy, _xarray

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning")

SEEDS = int(os.environ.get("COMPUTE_SEEDS", 7))
QUICK = dict(processes=2)


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with dask.config.set(scheduler="synchronous"):
        yield


@pytest.fixture
def ocean():
    """Maps, compressed one by one."""
    cells = np.random.default_rng(0).integers(0, 1000, (2, 120, 60, 90)).astype("f4")
    cells[..., :7, :9] = np.nan
    coords = dict(time=xr.date_range("2001-11-20", periods=120, freq="4D", calendar="noleap"), lat=np.arange(60.))
    xr.Dataset({name: (("time", "lat", "lon"), values, {"units": "m/s"}) for name, values in zip("uv", cells)}, coords,
               {"title": "a run"}).to_netcdf("in.nc", encoding=dict.fromkeys("uv", dict(
                   zlib=True, complevel=1, chunksizes=(1, 60, 90))))
    return xr.open_dataset("in.nc", chunks={"time": 3})


def assert_same(result, lazy):
    """An output also says how it was made."""
    expected = lazy.compute()
    if isinstance(lazy, xr.Dataset):
        assert list(result) == list(lazy) and lazy.attrs.items() <= result.attrs.items()
        result = result.drop_attrs(deep=False).assign_attrs(lazy.attrs)
    xr.testing.assert_identical(result.compute(), expected)
    for name in lazy.data_vars if isinstance(lazy, xr.Dataset) else ():
        assert result[name].dtype.name == lazy[name].dtype.name


def chunks_of(array):
    return dict(array.encoding["preferred_chunks"])


def minus_climatology(field):
    field = field.astype("f8")
    return field.groupby("time.month") - field.compute().groupby("time.month").mean()


EXPRESSIONS = [
    lambda field: field,
    lambda field: field.T.isel(time=slice(None, None, -2)),
    lambda field: (field > 1) * field.isel(time=0, drop=True),
    lambda field: field.isel(time=np.arange(7) * 5 % field.sizes["time"]),
    minus_climatology,
    lambda field: field.astype("f8").rolling(time=min(2, field.sizes["time"]), min_periods=1).max(),
    lambda field: xr.Dataset({"a": field, "b": field.max("time"), "c": field.T == 0, "d": field.time.dt.day}),
]


@pytest.mark.parametrize("seed", range(SEEDS))
def test_random_expressions_blocks_and_deaths(tmp_path, seed):
    random = np.random.default_rng(seed)
    field = stored(random, random_field(random, dtype=random.choice(["f4", "f8", "?", "i1", "u2", "i8", "u8"])),
                   tmp_path / "in")
    lazy = EXPRESSIONS[seed % len(EXPRESSIONS)](field)
    output = [None, "out.zarr", "out.zarr", "out.nc"][random.integers(4)]
    chunks = {dim: int(random.integers(length // 4 + 1, length + 1)) for dim, length in lazy.sizes.items()}
    chunks = chunks if output and random.random() < 0.7 else None
    options = dict(machines=3, processes=1, kill="m1@1") if random.random() < 0.3 else QUICK
    result = bw.compute(lazy, output, chunks, **options)
    assert_same(result, lazy)
    large = result["a"] if isinstance(result, xr.Dataset) else result
    assert large.dtype.name == (field if isinstance(result, xr.Dataset) else lazy).dtype.name
    assert (large.chunks is None) == (output is None)
    assert not chunks or chunks_of(large) == chunks


@pytest.mark.parametrize("chunks, expected", [
    ({"time": -1, "lat": 7, "lon": 1000}, (120, 7, 90)),
    ({"lat": 25}, (3, 25, 90)),
    ({"time": (50, 50, 20), "lon": 11}, (50, 60, 11)),
])
def test_chunks_mean_what_they_do_in_xarray(ocean, chunks, expected):
    assert tuple(along[0] for along in ocean.u.chunk(chunks).chunks) == expected
    result = bw.compute(ocean.u, "out.zarr", chunks, **QUICK)
    assert xr.open_zarr("out.zarr").u.encoding["chunks"] == expected
    assert_same(result, ocean.u)


@pytest.mark.parametrize("output", [None, "out.zarr", "out.nc"])
def test_a_dataset_on_a_c_grid_with_variables_of_every_kind(ocean, output):
    lazy = xr.Dataset({
        "u": ocean.u.rename(lon="lon_u") * 2, "v": ocean.v.rename(lat="lat_v")[:, 1:], "total": ocean.u.sum(),
        "first": ocean.u[0].drop_vars("time"), "names": ("kind", ["warm", "cold"]),
        "bounds": ocean.time.expand_dims(end=2).T.chunk()},
        {"depth": ocean.v[0].drop_vars("time").variable, "level": 3}, {"title": "a run"})
    result = bw.compute(lazy, output, output and {"time": -1, "lat": 20, "lat_v": 10, "lon": 30, "lon_u": 45}, **QUICK)
    xr.testing.assert_equal(result, lazy)
    if output:
        assert (chunks_of(result.u), chunks_of(result.v)) == (
            {"time": 120, "lat": 20, "lon_u": 45}, {"time": 120, "lat_v": 10, "lon": 30})


def products(ocean):
    return xr.Dataset({"speed": np.hypot(ocean.u, ocean.v), "u": ocean.u, "flux": ocean.u * ocean.v})


@pytest.mark.parametrize("expression, inputs, chunks", [
    (products, 2, None),
    (products, 2, {"time": -1, "lat": 10, "lon": 10}),
    (lambda ocean: minus_climatology(ocean.u), 1, {"time": -1, "lat": 10, "lon": 10}),
    (lambda ocean: minus_climatology(ocean.u), 1, None),
    (lambda ocean: ocean.u.coarsen(lat=2, lon=2).mean(), 1, None),
    (lambda ocean: ocean.u.coarsen(lat=2, lon=2).mean(), 1, {"lat": 10}),
    (lambda ocean: ocean.u.cumsum("lon"), 1, None),
    (lambda ocean: xr.Dataset({"u": ocean.u, "sum": ocean.u.cumsum("lon")}), 1, None),
])
def test_the_job_reads_its_input_once(ocean, capfd, monkeypatch, expression, inputs, chunks):
    """The counts include all that this process has read so far, which the first call shows."""
    monkeypatch.setattr(_age, "_start_of_process", lambda: np.inf)  # or some cells are compared with xarray's
    lazy = expression(ocean)
    bw.top(ocean.lat, 1, json=True, **QUICK)
    assert_same(bw.compute(lazy, "out.zarr", chunks, json=True, **QUICK), lazy)
    before, after = (json.loads(line).get("input", {}).get("chunks_inflated", 0)
                     for line in capfd.readouterr().out.splitlines())
    assert after - before == 120 * inputs


@pytest.mark.parametrize("operation", [lambda u: u.coarsen(lat=2, lon=2).mean(), lambda u: u.cumsum("lon")])
def test_so_do_the_two_jobs_that_turn_dasks_maps_into_series(ocean, operation):
    """The outcome counts only for the second job, so Dask does the counting."""
    def counted(cells):
        with open("calls", "a") as calls:
            calls.write("." * (cells.size > 1))
        return cells

    lazy = operation(ocean.u.copy(data=ocean.u.data.map_blocks(counted, meta=ocean.u.data._meta)))
    assert_same(bw.compute(lazy, "out.zarr", {"time": -1, "lat": 10, "lon": 10}, **QUICK), operation(ocean.u))
    assert os.path.getsize("calls") == ocean.u.data.npartitions


def translation_of(lazy):
    (files := _xarray.Files()).add([lazy])
    files.is_read_once = True
    return files.view_of(lazy)


def test_an_anomaly_needs_no_dask(ocean):
    assert isinstance(translation_of(anomaly := minus_climatology(ocean.u)), _lazy.Expression)
    assert_same(bw.compute(anomaly[5:], **QUICK), anomaly[5:])


@pytest.mark.parametrize("expression, is_translated", [
    (lambda u: u.coarsen(lat=4, lon=3).mean(), True), (lambda u: (u / 7).T.coarsen(time=30, lon=30).mean() + 1, True),
    (lambda u: u.coarsen(lat=7, lon=1, boundary="trim").mean(), True),
    (lambda u: u.coarsen(lat=7, boundary="pad").mean(), False), (lambda u: u.coarsen(lat=4).reduce(np.mean), False),
    (lambda u: u.coarsen(lat=4).construct(lat=("y", "dy")).mean("y"), False),
    (lambda u: u.coarsen(lat=2).mean()[3:], False), (lambda u: u.coarsen(lon=3).max(), False)])
def test_nor_does_a_coarsened_mean(ocean, expression, is_translated):
    lazy = expression(ocean.u)
    assert translation_of(lazy).computes_whole_chunks != is_translated
    np.testing.assert_allclose(bw.compute(lazy, **QUICK).values, lazy.values, rtol=1e-6, strict=True)


def test_what_dask_computes_is_computed_once_though_it_is_rechunked(ocean):
    def counted(cells):
        with open("calls", "a") as calls:
            calls.write("." * (cells.size > 1))
        return cells

    lazy = ocean.u.copy(data=ocean.u.data.map_blocks(counted, meta=np.empty((0, 0, 0), "f4")))
    assert_same(bw.compute(lazy, "out.zarr", {"time": -1, "lat": 5}, **QUICK), ocean.u)
    assert os.path.getsize("calls") == 40 and not [name for name in os.listdir() if "rechunking" in name]


@pytest.mark.parametrize("output", ["out.zarr", "out.nc"])
def test_packed_cells_stay_packed(ocean, output):
    ocean.to_netcdf("packed.nc", encoding={"u": dict(dtype="i2", scale_factor=0.5, _FillValue=-1)})
    raw = xr.open_dataset("packed.nc", mask_and_scale=False, decode_times=False).u
    assert_same(bw.compute(raw, output, {"lat": 10}, **QUICK), raw)
    assert_same(xr.open_dataset(output).u, xr.open_dataset("packed.nc").u)


@pytest.mark.parametrize("output", [None, "out.zarr"])
@pytest.mark.parametrize("expression", [
    lambda u: u.max(), lambda u: u * 1j, lambda u: u.rename(None).expand_dims(member=2, run=3), lambda u: u.lat,
    lambda u: u[:9].stack(cell=("lat", "lon")),
    lambda u: u.fillna(0).astype("timedelta64[ns]").drop_attrs() + np.datetime64("2001-01-01", "ns")])
def test_arrays_of_any_rank_and_type(ocean, expression, output):
    assert_same(bw.compute(expression(ocean.u), output, **QUICK), expression(ocean.u))


RECHUNK = """
    import blockwork as bw, xarray as xr
    bw.compute(xr.open_dataarray("maps.zarr"), "series.zarr", {"time": -1, "lat": 20, "lon": 50})
"""


@pytest.mark.long
@pytest.mark.parametrize("days_per_chunk, machines", [(1, 1), (4, 3)])
def test_maps_become_series_within_memory_and_through_a_death(tmp_path, jobs, script, days_per_chunk, machines):
    maps = dask.array.arange(500 * 200 * 1000, dtype="i4", chunks=200_000 * days_per_chunk).reshape(500, 200, 1000)
    xr.DataArray(maps, dims=("time", "lat", "lon"), name="u").to_zarr("maps.zarr")
    limit_mb, fault = (320, []) if machines == 1 else (200, ["--kill", "m1@3"])
    job = jobs.spawn([sys.executable, script(RECHUNK), "--dir", tmp_path / "job", "--json", "--processes=2",
                      f"--machines={machines}", f"--memory={limit_mb}M", *fault], tmp_path / "job", cwd=tmp_path)
    footprint = Footprint(job.process, machines)
    outcome = job.outcome()
    assert footprint.peak_mb() < limit_mb < maps.nbytes >> 20
    assert outcome["recoveries"] >= 1 if fault else outcome["input"]["chunks_inflated"] == 500
    series = xr.open_zarr("series.zarr").u
    assert series.encoding["chunks"] == (500, 20, 50)
    day, y, x = (xr.DataArray(np.arange(length, dtype="i4"), dims=dim) for dim, length in series.sizes.items())
    assert (series == day * 200_000 + (y * 1000 + x).chunk(lat=20, lon=50)).all()


ON_NODES = """
    import blockwork as bw, xarray as xr
    ocean = xr.open_dataset("in.nc", chunks={"time": 3})
    anomaly = bw.compute(ocean.u.groupby("time.month") - bw.reduce(ocean.u, "mean", by="time.month"), "anomaly.zarr")
    lazy = xr.Dataset({"u": anomaly.rolling(time=3).max(), "v": ocean.v.rename(lat="lat_v"), "most": ocean.v.max()})
    bw.compute(lazy, "out.zarr", {"time": -1, "lat": 30, "lat_v": 20})
"""


def test_separate_machines_agree(ocean, jobs, script):
    script(ON_NODES, "analysis.py")
    nodes = start_nodes(jobs, "ab")
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    result = xr.open_zarr("out.zarr")
    np.testing.assert_allclose(result.u, minus_climatology(ocean.u).rolling(time=3).max(), atol=1e-9)
    np.testing.assert_array_equal(result.v, ocean.v)


def test_the_fingerprint_covers_every_variable(ocean, monkeypatch):
    def stop(job, options, identity, *others):
        raise bw.JobFailed(identity)

    def identity(v=1, wave=1j, level=1, lat=7):
        lazy = xr.Dataset({"u": ocean.u, "v": ocean.v.rename(lat="lat_v") * v, "wave": ocean.u * wave, "level": level})
        with pytest.raises(bw.JobFailed) as error:
            bw.compute(lazy, "out.zarr", {"lat": lat})
        return str(error.value)

    monkeypatch.setattr(bw.Job, "_launch", stop)
    assert len({identity(), identity(), identity(v=2), identity(wave=2j), identity(level=2), identity(lat=8)}) == 5


@pytest.mark.parametrize("arguments, message", [
    (dict(chunks={"time": 2}), "give an `output`"),
    (dict(output="out.csv"), "`output` must be a path"),
    (dict(output="out.zarr", chunks={"y": 2}), "`chunks` names 'y'"),
    (dict(output="out.zarr", chunks={"time": 0}), "along time"),
    (dict(output="out.zarr", chunks={"time": (20, 100)}), "along time"),
    (dict(output="out.zarr", chunks=(1, 2, 3)), "names of dimensions"),
    (dict(append_dim="time"), "give an `output`"),
    (dict(output="out.nc", append_dim="tiem"), "`append_dim` names 'tiem'"),
    (dict(output="out.nc", encoding={"w": {}}), "choose from: .*u"),
    (dict(output="out.nc", encoding={"u": {"least_significant_digit": 2}}), "cannot have 'least_sig"),
    (dict(output="out.nc", encoding=dict(dtype="u1", _FillValue=-1)), "cannot hold the _FillValue"),
    (dict(output="out.nc", encoding=dict(scale_factor=0)), "cannot be 0"),
    (dict(output="out.nc", encoding=dict(chunks=(1, 2, 3)), chunks={"time": 2}), "both 2 and 1"),
])
def test_a_mistake_is_refused_and_leaves_nothing(ocean, arguments, message):
    with pytest.raises(bw.BadInput, match=message):
        bw.compute(ocean.u, **arguments)
    assert os.listdir() == ["in.nc"]


PACKED = dict(dtype="int16", scale_factor=0.25, add_offset=100.0, _FillValue=-32768)


@pytest.mark.parametrize("output", ["out.zarr", "out.nc"])
def test_an_encoding_stores_what_xarray_would(ocean, output):
    encoding = {"u": PACKED | dict(zlib=True, chunksizes=(10, 30, 90)), "v": dict(dtype="f4"),
                "time": dict(units="hours since 1990-01-01")}
    (lazy := ocean.astype("f8") / 3).to_netcdf("theirs.nc", encoding=encoding)
    xr.testing.assert_equal(bw.compute(lazy, output, encoding=encoding, **QUICK), xr.open_dataset("theirs.nc"))
    ours, theirs = (xr.open_dataset(path, decode_cf=False) for path in (output, "theirs.nc"))
    xr.testing.assert_equal(ours, theirs)
    assert (ours.u.dtype, ours.v.dtype, chunks_of(ours.u)) == ("i2", "f4", {"time": 10, "lat": 30, "lon": 90})


@pytest.mark.parametrize("encoding, message", [
    (PACKED | dict(scale_factor=0.001), "a larger scale_factor"), (dict(dtype="i2"), "give its encoding a _FillValue"),
    (dict(dtype="i2", _FillValue=7), "would become its _FillValue")])
def test_a_value_that_the_encoding_would_change_is_refused(ocean, encoding, message):
    with pytest.raises(bw.BadInput, match=message):
        bw.compute(ocean.u, "out.nc", encoding=encoding, **QUICK)
    assert not os.path.exists("out.nc")


@pytest.mark.parametrize("output", ["out.zarr", "out.nc"])
def test_appending_keeps_the_chunks_and_the_packing_also_through_a_death(ocean, capfd, output):
    whole = ocean.assign(area=ocean.u[0].drop_vars("time"), day=ocean.time.dt.day)
    bw.compute(whole.isel(time=slice(50)), output, {"time": 7}, append_dim="time", encoding={"u": PACKED}, **QUICK)
    bw.compute(whole.isel(time=slice(50, 51)).compute(), output, append_dim="time", **QUICK)
    result = bw.compute(whole.isel(time=slice(51, None)), output, append_dim="time", machines=3, processes=1,
                        kill="m1@1", json=True)
    assert json.loads(capfd.readouterr().out.splitlines()[-1])["recoveries"] >= 1
    xr.testing.assert_equal(result, whole)
    xr.testing.assert_equal(stored := xr.open_dataset(output), whole)
    assert (stored.u.encoding["dtype"], chunks_of(stored.u)["time"]) == ("i2", 7)


@pytest.mark.parametrize("encoding", [None, PACKED, dict(dtype="f4")])
def test_an_append_that_has_been_made_is_not_made_again(ocean, encoding):
    field = ocean.u.astype("f8") / 3
    first = bw.compute(field, "out.nc", append_dim="time", encoding=encoding, **QUICK)
    before = os.stat("out.nc")
    with pytest.raises(bw.BadInput, match="has this part already.*exist_ok=True"):
        bw.compute(field[50:], "out.nc", append_dim="time")
    xr.testing.assert_equal(bw.compute(field[50:], "out.nc", append_dim="time", exist_ok=True), first)
    after = os.stat("out.nc")
    assert (after.st_ino, after.st_mtime_ns) == (before.st_ino, before.st_mtime_ns)


@pytest.mark.parametrize("ends", [True, False])
def test_a_call_takes_no_values_from_the_hidden_copy_of_another(ocean, monkeypatch, ends):
    def run_beside_another(job, *arguments):
        jobs.append(job)
        if len(jobs) == 2:  # which is to read the first call's copy
            with contextlib.suppress(InterruptedError):
                rechunk(ocean.v)
        elif len(jobs) == 4 and not ends:
            raise InterruptedError
        return run(job, *arguments)

    def rechunk(field):
        bw.compute(field.rename("u").cumsum("lon"), "out.zarr", {"time": -1, "lat": 5}, **QUICK)

    run, jobs = bw.Job.run, []
    monkeypatch.setattr(bw.Job, "run", run_beside_another)
    with pytest.raises((bw.BadInput, bw.JobFailed), match="before-rechunking"):
        rechunk(ocean.u)
    assert len(jobs) == 4 and os.path.exists("out.zarr") == ends


def test_what_does_not_continue_an_output_is_refused_and_leaves_it(ocean):
    bw.compute(ocean.u[:50], "out.zarr", **QUICK)
    later = ocean.u[50:]
    for other, message in [(ocean.u[49:], "has the time .* already"), (later[:, ::-1], "its lat, which lacks time"),
                           (ocean.u[:9].copy(data=ocean.v[:9].data), "has the time .* already"),
                           (later[..., 1:], "has the sizes"), (ocean.v[50:], "only one of it"),
                           (later.assign_attrs(units="cm/s"), "has the units m/s")]:
        with pytest.raises(bw.BadInput, match=message):
            bw.compute(other, "out.zarr", append_dim="time", **QUICK)
    xr.testing.assert_equal(xr.open_zarr("out.zarr").u, ocean.u[:50])
    with pytest.raises(bw.BadInput, match="would replace the input"):
        bw.compute(xr.open_zarr("out.zarr").u + 1, "out.zarr", **QUICK)


def test_doubles_from_an_array_that_declares_floats_are_rounded(ocean):
    lazy = xr.apply_ufunc(lambda u: u / np.float64(3), ocean.u, dask="parallelized", output_dtypes=["f4"])
    for output in None, "out.nc":
        np.testing.assert_array_equal(bw.compute(lazy, output, **QUICK).values, lazy.values.astype("f4"), strict=True)


@pytest.mark.parametrize("output", ["first.zarr", "first.nc"])
def test_a_result_with_dates_of_the_scripts_own_is_input_for_the_next_call(output):
    field = xr.DataArray(np.arange(6.), {"time": xr.date_range("2001", periods=6)})
    first = bw.compute(field, output, encoding=PACKED, **QUICK)
    assert_same(bw.compute(first[1:] + 1, "second.nc", **QUICK), field[1:] + 1)


def test_a_long_row_of_blocks_slides_through_a_death(monkeypatch):
    slide, slid = bw.Job.slide, []
    monkeypatch.setattr(bw.Job, "slide", lambda *arguments: slid.append(True) or slide(*arguments))
    days = xr.DataArray(np.arange(16 * 23) % 100, dims="time").astype("i1").chunk()
    field = days + xr.DataArray(np.eye(200, 400, dtype="i1")).chunk()
    result = bw.compute(field, "out.zarr", machines=3, processes=1, kill="m1@0")
    xr.testing.assert_equal(result, field)
    assert slid
