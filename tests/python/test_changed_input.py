"""A store that is written again after it was opened: what is read is what was inspected."""

import contextlib
import gc
import itertools
import operator
import os
import subprocess
import sys
import types
import weakref

import blockwork as bw
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from blockwork import _census_copy, _openings, _retries
from blockwork._watching import Watch
from blockwork._xarray import Files
from web_server import serving

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create(shards=None):
    return zarr.create_array("a.zarr", name="sst", shape=(4, 20, 30), dtype="f4", fill_value=np.nan,
                             chunks=(1, 10, 10), shards=shards, dimension_names=("time", "y", "x"))


def forecast(day):
    return xr.Dataset({"sst": (("time", "x"), np.repeat(day + np.arange(3.0), 4).reshape(3, 4))},
                      {"time": pd.date_range(f"2024-01-{day:02}", periods=3)})


def test_a_shard_that_was_absent_at_a_glance_is_seen_by_a_later_job(run):
    stored = create(shards=(1, 20, 30))
    stored[:2] = 1
    sst = bw.open("a.zarr", "sst")
    assert np.isnan(sst[3, 0, 0].values)
    stored[2:] = 1
    job = bw.Job.like(sst, blocks={"time": 4})
    job.load(sst)
    count = job.merge(lambda tile: int(np.nansum(tile)), operator.add)
    assert run(job).get(count) == 2400


@pytest.mark.parametrize("shards", [None, (1, 20, 30)])
def test_values_keeps_no_chunk_of_an_earlier_read(shards):
    stored = create(shards)
    stored[:] = 1
    sst = bw.open("a.zarr", "sst")
    assert (sst[0].values == 1).all()
    stored[:] = 2
    assert (sst.values == 2).all()


def test_coordinates_that_are_corrected_after_the_opening_are_refused():
    forecast(1).to_zarr("a.zarr")
    sst = bw.open("a.zarr", "sst")
    zarr.open_array("a.zarr/time", mode="r+")[:] += 10
    with pytest.raises(bw.BadInput, match="time.*changed since it was opened"):
        bw.reduce(sst, "mean", "x", processes=1)


def test_a_census_is_not_resumed_with_other_depths(jobs):
    km = {"units": "km"}
    noise = np.random.default_rng(0).normal(size=(2, 2, 2, 20, 30))
    xr.Dataset({name: (("time", "depth", "y", "x"), values) for name, values in zip("uv", noise)},
               {"depth": [5., 15], "y": ("y", np.arange(20), km), "x": ("x", np.arange(30), km)}).to_zarr("a.zarr")
    job = jobs.start("census a.zarr -o c.csv --processes 1")
    job.outcome()
    zarr.open_array("a.zarr/depth", mode="r+")[:] = [500, 1000]
    assert jobs.resume(job).wait() == 2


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
    assert list(bw.reduce(sst.assign_coords(time=[7, 8, 9])[1:], "mean", "x", processes=1).values) == [2, 3]
    write(2)
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.reduce(sst, "mean", "x", processes=1)


@pytest.mark.parametrize("key, chunks, factor", [
    (-1, None, None), (slice(1, None), None, None), ([2, 1], None, None), (-1, {}, None), (slice(1, None), {}, 1.0),
    ([2, 1], {}, None)])
def test_nor_does_a_slice_whose_dates_have_only_moved_in_a_rolling_forecast(key, chunks, factor):
    def opened():
        sst = xr.open_zarr("latest.zarr", chunks=chunks).sst.isel(time=key)
        return sst * factor if factor else sst

    forecast(1).to_zarr("latest.zarr")
    sst = opened()
    assert (bw.reduce(sst, "mean", "x", processes=1) == sst.time.dt.day).all()
    sst = opened()
    forecast(2).to_zarr("latest.zarr", mode="w")
    try:
        found = bw.reduce(sst, "mean", "x", processes=1)
    except bw.BadInput as error:
        found = str(error)
    assert "was replaced" in str(found)


@pytest.mark.parametrize("move", [lambda sst: sst.roll(time=1), lambda sst: sst.diff("time"),
                                  lambda sst: sst[1:] - sst[0].drop_vars("time"), lambda sst: sst.shift(time=1)])
def test_cells_that_the_script_has_moved_are_not_taken_for_a_new_store(move):
    forecast(1).to_zarr("latest.zarr")
    moved = move(xr.open_zarr("latest.zarr").sst)
    np.testing.assert_array_equal(bw.reduce(moved, "mean", "x", processes=1), moved.mean("x"))


@pytest.mark.parametrize("opening, reading, rereadable, moved", [
    ("zarr.open_array('a.zarr/sst', mode='r')", "block.read(sst)", "sst", "a.zarr"),
    ("None", "opened['sst'][2]", "'a.zarr'", "a.zarr/sst"),
    ("xr.open_zarr('a.zarr').sst", "sst[2].values", "sst", "a.zarr/sst/c/2"),
    ("xr.open_zarr('a.zarr').sst", "block.read(sst)", None, "a.zarr/sst/c/2"),
    ("xr.open_zarr(url + '/a.zarr').sst", "sst[2].values", "sst", "a.zarr/sst/c/2"),
    ("xr.open_zarr(url + '/a.zarr').sst", "block.read(sst)", None, "a.zarr/sst/c/2")],
    ids=["Zarr's own array", "opened in a callback", "values", "undeclared", "remote values", "remote and undeclared"])
def test_a_chunk_that_is_out_of_sight_is_not_the_fill_value_by_any_route(tmp_path, script, opening, reading, rereadable,
                                                                         moved):
    create()[1:] = 1
    job = script(f"""
        import os, sys, numpy as np, xarray as xr, zarr, blockwork as bw
        url, moved = sys.argv[1:]
        sst = {opening}

        def count(block):
            opened = {{"sst": zarr.open_group("a.zarr")["sst"]}}
            os.rename(moved, "away")
            try:
                return int(np.isfinite({reading}).sum())
            finally:
                os.rename("away", moved)

        job = bw.Job(cells=(4, 20, 30), blocks=(1, 1, 1))
        job.load(count, rereadable={rereadable})
        job.run(processes=1)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, url, moved], capture_output=True, text=True)
    assert done.returncode == 2 and "sst" in done.stderr.splitlines()[-1], done.stderr


@pytest.mark.parametrize("opening, reading, rereadable, moved", [
    ("import zarr; sst = zarr.open_array('a.zarr/sst', mode='r')", "sst", "sst", "a.zarr/sst/c/2"),
    ("import zarr; sst = zarr.open_array('a.zarr/sst')", "sst", None, "a.zarr/sst/c"),
    ("import zarr", "zarr.open_group('a.zarr')['sst']", "'a.zarr'", "a.zarr/sst/c/2"),
    ("import xarray", "xarray.open_zarr('a.zarr').sst", "'.'", "a.zarr/sst/c/2"),
    ("", "__import__('zarr').open_array('a.zarr/sst')", None, "a.zarr"),
    ("import zarr", "zarr.open_array('a.zarr/sst')", None, "a.zarr/sst/c/2")],
    ids=["declared", "undeclared", "by its path", "imported by xarray", "imported by a callback", "unknown"])
def test_a_chunk_that_only_zarr_reads_is_not_the_fill_value_while_it_is_away(tmp_path, opening, reading, rereadable,
                                                                             moved):
    (tmp_path / "input").mkdir()
    os.chdir("input")
    create()[1:] = 1
    done = subprocess.run([sys.executable, "-c", f"""
import os, numpy as np, blockwork as bw
{opening}

def count():
    array = {reading}
    assert np.isnan(array[0]).all()
    os.rename("{moved}", "../away")
    try:
        return int(np.isfinite(array[2]).sum())
    finally:
        os.rename("../away", "{moved}")

job = bw.Job(blocks=1)
job.load(count, rereadable={rereadable})
job.run(processes=1, dir="../job")
"""], capture_output=True, text=True)
    assert done.returncode != 0 and "sst/c/2/" in done.stderr.splitlines()[-1], done.stderr


def count_of_unknown_store(run):
    job = bw.Job(blocks=1)
    job.load(lambda: int(np.isfinite(zarr.open_array("a.zarr/sst")[2]).sum()))
    count = job.merge(int, max)
    return run(job).get(count)


@pytest.mark.known_issue("chunks-of-a-store-that-the-job-does-not-know-are-land")
def test_nor_is_one_that_is_away_for_longer_than_the_job(run):
    create()[1:] = 1
    os.rename("a.zarr/sst/c/2", "away")
    with contextlib.suppress(bw.BadInput):
        assert count_of_unknown_store(run) == 600


def test_a_store_that_callbacks_fill_is_not_taken_for_one_that_was_away(run):
    def fill(block):
        zarr.open_array("a.zarr/sst")[block.id, :15] = 1  # which first looks for the chunks that it writes in part

    create()
    job = bw.Job(blocks=4)
    job.load(fill)
    job.each(lambda _: None)
    run(job)
    assert count_of_unknown_store(run) == 450


def test_two_signed_urls_with_one_name_and_one_etag_are_not_one_file(tmp_path, script, monkeypatch):
    monkeypatch.setattr("web_server.zlib", types.SimpleNamespace(crc32=len))  # as where it is a size and a time
    for day in 1, 2:
        forecast(day).to_netcdf(f"get?expires=9&signature={day}", engine="scipy")
    job = script("""
        import sys, blockwork as bw
        first, second = [bw.open(f"{sys.argv[1]}/get?expires=9&signature={day}", "sst") for day in (1, 2)]
        print(first.values[0, 0], second.values[0, 0])
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, url], capture_output=True, text=True)
    assert done.stdout in ("", "1.0 2.0\n")


@pytest.mark.parametrize("opening, printed", [
    ("bw.open(url, 'sst')", "2.0\n"),
    ("xr.open_dataset(fsspec.open(url, encoded=True).open(), engine='h5netcdf').sst", "2.0\n1.0\n")],
    ids=["the engine", "xarray"])
def test_nor_are_they_in_jobs(tmp_path, script, monkeypatch, opening, printed):
    monkeypatch.setattr("web_server.zlib", types.SimpleNamespace(crc32=len))
    for day in 1, 2:
        xr.Dataset({"sst": ("x", np.full(50_000, 1. * day))}).to_netcdf(f"get?expires=9&signature={day}",
                                                                        engine="netcdf4")
    job = script(f"""
        import sys, fsspec, xarray as xr, blockwork as bw
        fields = [{opening} for url in (f"{{sys.argv[1]}}/get?expires=9&signature={{day}}" for day in (1, 2))]
        for field in reversed(fields):
            print(float(bw.reduce(field, "max", processes=1)), flush=True)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, url], capture_output=True, text=True)
    assert done.stdout == printed and (done.returncode == 0 or "another signature" in done.stderr), done.stderr


@pytest.mark.parametrize("link", ["c/2/0/0", "c/2", "c"])
def test_a_link_that_leads_nowhere_is_not_the_fill_value_outside_a_job(link):
    create()[1:] = 1
    os.rename(f"a.zarr/sst/{link}", "away")
    os.symlink(os.path.abspath("elsewhere"), f"a.zarr/sst/{link}")
    with pytest.raises(bw.BadInput, match=f"sst/{link}: cannot be read"):
        bw.open("a.zarr", "sst").values
    os.rename("away", "elsewhere")
    assert np.nansum(bw.open("a.zarr", "sst").values) == 3 * 20 * 30


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("is_remote", [False, True])
def test_a_chunk_that_was_never_written_is_the_fill_value_for_zarr_itself(tmp_path, script, version, is_remote):
    forecast(1).where(lambda ds: ds.sst != 2).chunk(time=1).to_zarr("a.zarr", zarr_format=version)
    job = script("""
        import sys, numpy as np, xarray as xr, blockwork as bw
        sst = xr.open_zarr(sys.argv[1]).sst
        job = bw.Job(cells=1, blocks=1)
        job.load(lambda: int(np.isfinite(sst.values).sum()), rereadable=sst)
        count = job.merge(int, max)
        print(job.run(processes=1).get(count))
        """)
    assert not list(tmp_path.glob("a.zarr/sst/1.0")) + list(tmp_path.glob("a.zarr/sst/c/1/0"))
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url if is_remote else '.'}/a.zarr"], capture_output=True,
                              text=True)
    assert done.stdout == "8\n", done.stderr


@pytest.mark.parametrize("version, statuses", [(2, []), (3, [None, 503, None, 503])], ids=["Zarr 2", "503s"])
def test_a_store_that_xarray_has_opened_from_the_web_is_read(tmp_path, script, version, statuses):
    forecast(1).to_zarr("a.zarr", zarr_format=version)
    job, left = script("""
        import sys, xarray as xr, blockwork as bw
        sst = xr.open_zarr(sys.argv[1]).sst
        open("is opened", "w").close()
        print(bw.reduce(sst, "mean", "x", processes=1).values.tolist())
        """), list(statuses)

    def fault(path):
        return left.pop(0) if left and path.endswith("sst/zarr.json") and (tmp_path / "is opened").exists() else None

    with serving(tmp_path, fault=fault) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    assert done.stdout == "[1.0, 2.0, 3.0]\n" and not left, done.stderr


def opened_forecast():
    return xr.open_zarr("latest.zarr").sst


def lagged(sst, days):
    early, late = sst[:-1], sst[1:]
    return early.assign_coords(time=late.time) if days > 0 else late.assign_coords(time=early.time)


@pytest.mark.parametrize("change", [
    lambda sst: sst.coarsen(time=2, boundary="trim").mean(), lambda sst: sst.resample(time="6h").nearest(),
    lambda sst: sst.reindex(time=sst.time.values[:2] + np.timedelta64(5, "h"), method="nearest"),
    lambda sst: sst.reindex(time=sst.time.values[:2] - np.timedelta64(12, "h"), method="nearest")])
def test_nor_are_coordinates_that_it_has_made_from_those_of_the_store(change):
    forecast(1).to_zarr("latest.zarr")
    changed = change(opened_forecast())
    np.testing.assert_array_equal(bw.reduce(changed, "mean", "x", processes=1), changed.mean("x"))


@pytest.mark.parametrize("days", [1, -1])
def test_nor_is_a_lag_of_a_field_that_it_still_holds(days):
    forecast(1).to_zarr("latest.zarr")
    sst = opened_forecast()
    xr.testing.assert_equal(bw.reduce(lagged(sst, days), "mean", "x", processes=1), lagged(sst, days).mean("x"))


def test_nor_is_a_lag_of_one_that_it_has_let_go():
    forecast(1).to_zarr("latest.zarr")
    field = lagged(opened_forecast(), -1)
    gc.collect()
    try:
        found = bw.reduce(field, "mean", "x", processes=1).values.tolist()
    except bw.BadInput as error:
        found = str(error)
    assert found == [2, 3]


@pytest.mark.parametrize("start, step", [("2001-03-01", "MS"), ("2001-02-01T12", "D")])
@pytest.mark.parametrize("change", [lambda sst: (sst - 273.15)[:2], lambda sst: sst[[0, 2]] * 2])
def test_a_part_of_a_forecast_that_has_moved_by_less_than_its_first_step_is_refused(change, start, step):
    forecast(1).assign_coords(time=pd.date_range("2001-02-01", periods=3, freq=step)).to_zarr("latest.zarr")
    part = change(opened_forecast())
    forecast(2).assign_coords(time=pd.date_range(start, periods=3, freq=step)).to_zarr("latest.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.reduce(part, "mean", "x", processes=1)


def test_so_is_a_part_whose_old_dates_all_lie_within_the_new_forecast():
    forecast(1).assign_coords(time=pd.date_range("2001-02-01", periods=3)).to_zarr("latest.zarr")
    part = (opened_forecast() - 273.15)[1:]
    forecast(2).assign_coords(time=pd.date_range("2001-02-01T12", periods=3)).to_zarr("latest.zarr", mode="w")
    try:
        found = bw.reduce(part, "mean", "x", processes=1)
    except bw.BadInput as error:
        found = error
    assert "was replaced" in str(found)


@pytest.mark.parametrize("imports", ["xarray as xr, blockwork", "blockwork, xarray as xr", pytest.param(
    "xarray as xr", marks=pytest.mark.known_issue("a-store-opened-before-the-import-is-judged-by-its-dates"))],
    ids=["xarray first", "xarray second", "opened first"])
def test_a_store_is_watched_whatever_the_order_of_the_imports(imports):
    forecast(1).to_zarr("latest.zarr")
    forecast(2).to_zarr("next.zarr")
    done = subprocess.run([sys.executable, "-c", f"""
import os, {imports}
sst = xr.open_zarr("latest.zarr").sst.isel(time=[2, 1])
os.rename("latest.zarr", "last.zarr")
os.rename("next.zarr", "latest.zarr")
import blockwork
blockwork.reduce(sst, "mean", "x", processes=1)
"""], capture_output=True, text=True)
    assert "was replaced" in done.stderr


@pytest.mark.parametrize("change", [
    lambda sst: sst.drop_encoding(), lambda sst: sst.rename(time="day"), lambda sst: sst[1].drop_vars("time"),
    lambda sst: sst.assign_coords(time=sst.time + np.timedelta64(1, "D")), lambda sst: sst.to_dataset().copy().sst,
    lambda sst: sst - sst.mean("time")])
def test_moved_dates_are_noticed_whatever_the_script_has_done_to_its_own(change):
    forecast(1).to_zarr("latest.zarr")
    changed = change(opened_forecast())
    forecast(2).to_zarr("latest.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="was replaced.*'time'"):
        bw.reduce(changed, "mean", "x", processes=1)


def test_so_are_they_with_an_xarray_whose_backends_load_the_coordinates():
    api = types.SimpleNamespace(_protect_dataset_variables_inplace=lambda dataset, cache: None)
    _openings._watch(api)
    forecast(1).to_zarr("latest.zarr")
    opened = xr.Dataset(xr.backends.ZarrBackendEntrypoint().open_dataset("latest.zarr").variables)
    api._protect_dataset_variables_inplace(opened, True)
    forecast(2).to_zarr("latest.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="was replaced.*'time'"):
        bw.reduce(opened.sst, "mean", "x", processes=1)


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
    sst.time.attrs["units"] = "days since 1900-01-01"
    with_axes(4).drop_vars("x").to_zarr("latest.zarr", append_dim="time")
    assert bw.reduce(sst.isel(member=0), "max", processes=1) == 3


@pytest.mark.filterwarnings("ignore:Can.t decode floating point")
def test_nor_is_one_whose_fractions_of_days_were_decoded_more_coarsely():
    days = "time", [0, 25000.123456789, 25001.3], {"units": "days since 1950-01-01"}
    forecast(1).assign_coords(time=days).to_zarr("latest.zarr")
    sst = xr.open_zarr("latest.zarr", chunks=None, decode_times=xr.coders.CFDatetimeCoder(time_unit="s")).sst
    assert bw.reduce(sst, "max", processes=1) == 3


def test_a_mean_that_dask_computes_does_not_get_the_old_dates():
    forecast(1).to_zarr("latest.zarr")
    sst = opened_forecast()
    means = sst.coarsen(x=2).mean()
    forecast(2).to_zarr("latest.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="was replaced"):
        bw.reduce(means, "mean", "x", processes=1)


@pytest.mark.long
@pytest.mark.parametrize("opening", [
    "bw.open(url, 'sst')", "xr.open_zarr(url, chunks=None, storage_options={'allow_redirects': True}).sst"],
    ids=["by the engine", "by fsspec"])
def test_a_large_array_on_a_web_server_is_watched(tmp_path, script, opening):
    group = zarr.open_group("a.zarr", zarr_format=2)
    group.create_array("sst", shape=(20_001, 4), chunks=(1, 4), dtype="f8", compressors=None,
                       attributes={"_ARRAY_DIMENSIONS": ["time", "x"]})
    zarr.consolidate_metadata("a.zarr")
    job = script(f"""
        import sys, numpy as np, xarray as xr, blockwork as bw
        url = sys.argv[1]
        sst = {opening}[:2]
        job = bw.Job.like(sst, blocks={{"time": 1}}, processes=1)
        job.load(lambda block: np.full(4, 2.).tofile("a.zarr/sst/1.0") or block.read(sst), rereadable=sst)
        job.run()
        """)
    with serving(tmp_path, otherwise=np.ones(4).tobytes()) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    assert done.returncode == 2 and "changed" in done.stderr.splitlines()[-1], done.stderr


def add_ten():
    zarr.open_array("a.zarr/u", mode="r+")[:] += 10


def currents():
    noise, km = np.random.default_rng(0).normal(size=(2, 8, 20, 30)), {"units": "km"}
    xr.Dataset({name: (("time", "y", "x"), values) for name, values in zip("uv", noise)},
               {"y": ("y", np.arange(20), km), "x": ("x", np.arange(30), km)}).chunk(time=1).to_zarr("a.zarr")
    return xr.open_zarr("a.zarr")


@contextlib.contextmanager
def rewritten():
    yield
    add_ten()


@contextlib.contextmanager
def out_of_sight():
    os.rename("a.zarr", "away")
    try:
        yield
    finally:
        os.rename("away", "a.zarr")


@pytest.mark.parametrize("fault", [rewritten, out_of_sight])
def test_a_dataset_is_watched_while_the_census_copies_it(monkeypatch, fault):
    def write(self, folder, with_fields=True, plain=_census_copy.Description.write):
        with fault() if with_fields else contextlib.nullcontext():
            return plain(self, folder, with_fields)

    part = currents().isel(time=slice(7))
    monkeypatch.setattr(_census_copy.Description, "write", write)
    with pytest.raises(bw.BadInput, match="a.zarr/[uv] changed while it was being read"):
        bw.census(part, processes=1)


@pytest.mark.parametrize("kind", ["store", "series"])
def test_what_lies_outside_the_slice_that_it_copies_may_grow(monkeypatch, kind):
    def write(self, folder, with_fields=True, plain=_census_copy.Description.write):
        if with_fields:
            sea[["u", "v"]].drop_vars(["x", "y"]).to_zarr("a.zarr", append_dim="time")
            os.utime("2.nc")
        return plain(self, folder, with_fields)

    sea = currents().compute()
    for name in "1.nc", "2.nc":
        sea.to_netcdf(name)
    whole = xr.open_zarr("a.zarr") if kind == "store" else xr.open_mfdataset(
        ["1.nc", "2.nc"], combine="nested", concat_dim="time")
    expected = bw.census(part := whole.isel(time=slice(7)), processes=1)
    monkeypatch.setattr(_census_copy.Description, "write", write)
    assert len(bw.census(part, processes=1)) == len(expected) > 0


def test_but_a_file_within_that_slice_may_not(monkeypatch):
    def write(self, folder, with_fields=True, plain=_census_copy.Description.write):
        if with_fields:
            with open("2.nc", "ab") as file:
                file.write(bytes(8))
        return plain(self, folder, with_fields)

    sea = currents()
    for name in "1.nc", "2.nc":
        sea.to_netcdf(name)
    whole = xr.open_mfdataset(["1.nc", "2.nc"], combine="nested", concat_dim="time")
    monkeypatch.setattr(_census_copy.Description, "write", write)
    with pytest.raises(bw.BadInput, match="2.nc changed while it was being read"):
        bw.census(whole.isel(time=slice(9)), processes=1)


@pytest.mark.parametrize("form", ["optimized", "inlined"])
def test_it_is_watched_whatever_the_form_of_its_graph(monkeypatch, form):
    def write(self, folder, with_fields=True, plain=_census_copy.Description.write):
        with out_of_sight() if with_fields else contextlib.nullcontext():
            return plain(self, folder, with_fields)

    import dask

    whole, = dask.optimize(currents())
    if form == "inlined":
        whole = xr.open_dataset("a.zarr", engine="zarr", chunks={}, inline_array=True)
    assert len(bw.census(part := whole.isel(time=slice(7)), processes=1)) > 0
    monkeypatch.setattr(_census_copy.Description, "write", write)
    with pytest.raises(bw.BadInput, match="changed while it was being read"):
        bw.census(part, processes=1)


def test_it_is_watched_beside_a_cluster_of_dask_too(script):
    currents()
    job = script("""
        import os, distributed, xarray as xr, blockwork as bw
        from blockwork._census_copy import Description

        def write(self, folder, with_fields=True, plain=Description.write):
            os.rename("a.zarr", "away" if with_fields else "a.zarr")
            try:
                return plain(self, folder, with_fields)
            finally:
                os.rename("away" if with_fields else "a.zarr", "a.zarr")

        if __name__ == "__main__":
            with distributed.Client(n_workers=1, threads_per_worker=1, dashboard_address=None):
                part = xr.open_zarr("a.zarr").isel(time=slice(7))
                print(*{len(bw.census(one, processes=1)) for one in (part, part.persist(), part.compute())})
                Description.write = write
                bw.census(part, processes=1)
        """)
    done = subprocess.run([sys.executable, job], capture_output=True, text=True, timeout=300)
    assert int(done.stdout) > 0 and done.returncode == 2 and "changed while it was" in done.stderr, done.stderr


def test_two_copies_are_watched_though_the_first_to_begin_ends_first():
    u, plain_get = currents().u.data, zarr.storage.LocalStore.get
    with contextlib.ExitStack() as first:  # as in two threads
        first.enter_context(Watch(lists_remote=False).reading([u]))
        with Watch(lists_remote=False).reading([u]):
            first.close()
            with out_of_sight(), pytest.raises(bw.BadInput, match="changed"):
                u[0].compute()
    assert zarr.storage.LocalStore.get is plain_get


def test_nor_is_a_store_copied_that_is_away_all_along():
    part = currents().isel(time=slice(7))
    with out_of_sight(), pytest.raises(bw.BadInput, match="a.zarr"):
        bw.census(part, processes=1)


def test_a_mean_that_is_computed_before_the_job_is_of_the_jobs_own_input():
    u = currents().u
    job = bw.Job.like(anomaly := u - u.mean("time"))
    job.load(anomaly)
    add_ten()
    with pytest.raises(bw.BadInput, match="a.zarr/u changed"):
        job.run(processes=1)


@pytest.mark.parametrize("fault, outcome", [("none", "is done"), ("rewritten", "changed"),
                                            ("out_of_sight", "changed")])
def test_a_remote_dataset_is_watched_while_the_census_copies_it(tmp_path, script, fault, outcome):
    currents()
    os.remove("a.zarr/u/c/2/0/0")
    job = script("""
        import contextlib, os, sys, xarray as xr, zarr, blockwork as bw
        from blockwork._census_copy import Description

        def write(self, folder, with_fields=True, plain=Description.write):
            fault = with_fields and sys.argv[2]
            if fault == "out_of_sight":
                os.rename("a.zarr/u/c/3", "away")
            paths = plain(self, folder, with_fields)
            if fault == "out_of_sight":
                os.rename("away", "a.zarr/u/c/3")
            if fault == "rewritten":
                zarr.open_array("a.zarr/u", mode="r+")[3] += 10
            return paths

        Description.write = write
        bw.census(xr.open_zarr(sys.argv[1]).isel(time=slice(7)), processes=1)
        print("is done", file=sys.stderr)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr", fault], capture_output=True, text=True)
    assert outcome in done.stderr.splitlines()[-1], done.stderr


def test_a_deleted_file_that_xarray_holds_open_is_not_taken_for_replaced():
    forecast(1).to_netcdf("a.nc")
    with xr.open_dataset("a.nc") as file:
        os.remove("a.nc")
        Files().inspect([file.sst])


@pytest.mark.parametrize("field", ["sst", "sst - sst.mean('time')"])
def test_503s_do_not_fail_a_job_whose_store_fsspec_reads(tmp_path, script, monkeypatch, field):
    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "20")  # the pauses are a fiftieth of it
    forecast(1).to_zarr("a.zarr")
    job, asked = script(f"""
        import sys, xarray as xr, blockwork as bw
        sst = xr.open_zarr(sys.argv[1], storage_options={{"headers": {{"Authorization": "Bearer x"}}}}).sst
        print(float(bw.reduce({field}, "max", processes=1)))
        """), itertools.count()
    with serving(tmp_path, fault=lambda path: 503 if "sst/c/" in path and next(asked) % 4 < 3 else None) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    assert done.stdout == ("3.0\n" if field == "sst" else "1.0\n"), done.stderr


def test_what_a_failed_attempt_has_left_is_collected_before_the_next(monkeypatch):
    """Or else fsspec's thread may close a file of HDF5, while this one holds h5py's lock and waits for it."""
    def attempt():
        if left:
            return left[0]()
        half_open = xr.Dataset()
        half_open.attrs["itself"] = half_open
        left.append(weakref.ref(half_open))
        raise ConnectionError

    left = []
    monkeypatch.setattr(_retries, "_pauses_seconds", lambda: [0])
    gc.disable()
    try:
        assert _retries.repeated(attempt) is None
    finally:
        gc.enable()


@pytest.mark.parametrize("call", ["len(bw.census(sea, processes=1))",
                                  "bw.reduce(sea.u - sea.u.mean('time'), 'max', processes=1)"], ids=["copy", "mean"])
def test_nor_does_a_503_fail_the_scripts_own_read_of_a_file(tmp_path, script, monkeypatch, call):
    def fault(_):
        with contextlib.suppress(FileNotFoundError):
            os.remove("fail once")
            return 503

    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "60")
    currents().to_netcdf("a.nc", engine="netcdf4")
    job = script(f"""
        import os, sys, fsspec, xarray as xr, blockwork as bw

        def fail_once(part):
            if part.size and not os.path.exists("has failed"):
                open("has failed", "w"), open("fail once", "w")
                file.fs.cat_file(file.path)
            return part

        file = fsspec.open(sys.argv[1], headers={{"Authorization": "Bearer x"}}).open()
        sea = xr.open_dataset(file, engine="h5netcdf", chunks={{}})
        sea["u"] = sea.u.copy(data=sea.u.data.map_blocks(fail_once, meta=sea.u.data._meta))
        print({call} > 0)
        """)
    with serving(tmp_path, fault=fault) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.nc"], capture_output=True, text=True)
    assert "True" in done.stdout and os.path.exists("has failed"), done.stderr
