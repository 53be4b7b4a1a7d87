"""A store that is written again after it was opened: what is read is what was inspected."""

import contextlib
import ctypes
import functools
import gc
import itertools
import operator
import os
import shutil
import signal
import subprocess
import sys
import time
import types
import urllib.parse
import weakref

import blockwork as bw
import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from blockwork import _census_copy, _openings, _replaced, _retries, _urls
from blockwork._watching import Watch
from blockwork._xarray import Files
from harness import wait_until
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


READ_IN_TWO_ROUNDS = """
import os, shutil, sys, numpy as np, blockwork as bw
url = sys.argv[1]

def row(number):
    {imports}
    return float(np.nansum(np.asarray({opening}[number])))

def on_first_block(act):
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: bool(block.id or act()), max)
    job.merge(lambda state: 0, max)

job = bw.Job(blocks=2)
job.load(lambda: 0)
first = job.merge(lambda state: row(0) + row(1), max)
on_first_block(lambda: {change})
second = job.merge(lambda state: row(2), max)
on_first_block(lambda: {undoing})
result = job.run(machines=2, processes=2, commit="every")
print(result.get(first), result.get(second))
"""
REMOTE_OPENINGS = {
    "Zarr": dict(imports="import zarr", opening="zarr.open_array(url, path='sst', mode='r')"),
    "xarray": dict(imports="import xarray", opening="xarray.open_dataset(url, engine='zarr').sst"),
    "obstore": dict(imports="import obstore.store, zarr", opening=(
        "zarr.open_array(zarr.storage.ObjectStore(obstore.store.HTTPStore(url, client_options=dict(allow_http=True)), "
        "read_only=True), path='sst', mode='r')"))}
REMOTE_CHANGES = {
    "none": ("None", "None"),
    "grown": ("os.system('cp grown.json a.zarr/sst/zarr.json')", "None"),
    "rewritten": ("os.system('cp -r b.zarr/sst/c a.zarr/sst')", "None"),
    "away": ("os.rename('a.zarr/sst/c/2', 'away')", "os.rename('away', 'a.zarr/sst/c/2')"),
    "emptied": ("shutil.rmtree('a.zarr/sst/c')", "None")}


@pytest.mark.parametrize("opening, change", [*itertools.product(["Zarr"], REMOTE_CHANGES),
                                             *itertools.product(["xarray", "obstore"], ["none", "away"])])
def test_a_remote_store_that_only_a_callback_opens_may_be_sparse_but_may_not_change(tmp_path, script, opening, change):
    create()[1:] = 7
    os.rename("a.zarr", "b.zarr")
    (stored := create())[1:] = 1
    stored.resize((5, 20, 30))
    shutil.copy("a.zarr/sst/zarr.json", "grown.json")
    stored.resize((4, 20, 30))
    zarr.consolidate_metadata("a.zarr")
    job = script(READ_IN_TWO_ROUNDS.format(**REMOTE_OPENINGS[opening], change=REMOTE_CHANGES[change][0],
                                           undoing=REMOTE_CHANGES[change][1]))
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    if change in ("none", "grown"):
        assert done.stdout == "600.0 600.0\n", done.stderr
    else:
        assert done.returncode == 2 and f"{url}/a.zarr/sst/c/" in done.stderr.splitlines()[-1], done.stdout


def read_in_two_rounds(tmp_path, script, opening, change, **habits):
    job = script(READ_IN_TWO_ROUNDS.format(**opening, change=change, undoing=None))
    with serving(tmp_path, **habits) as url:
        return subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)


@pytest.mark.parametrize("zarr_format, is_consolidated, change", [
    *itertools.product([2, 3], [True], ["appended", "corrected", "rescaled"]), (2, False, "rescaled")])
def test_such_a_store_may_gain_days_but_its_cells_keep_their_meaning(tmp_path, script, zarr_format, is_consolidated,
                                                                     change):
    def write(name, days, last_cell=1., scale=1., **attributes):
        cells = np.ones((days, 4))
        cells[2, -1] = last_cell
        xr.Dataset({"sst": (("time", "x"), cells, {"scale_factor": scale, **attributes})},
                   {"time": pd.date_range("2024-01-01", periods=days)}).to_zarr(
            name, zarr_format=zarr_format, consolidated=is_consolidated,
            encoding={"sst": {"chunks": (4, 4)}, "time": {"chunks": (10,)}})

    write("a.zarr", 3)
    write("b.zarr", **{"appended": dict(days=5, history="more"), "corrected": dict(days=5, last_cell=7.),
                       "rescaled": dict(days=3, scale=2.)}[change])
    done = read_in_two_rounds(tmp_path, script, REMOTE_OPENINGS["xarray"], "os.system('cp -rT b.zarr a.zarr')")
    if change == "appended":
        assert done.stdout == "8.0 4.0\n", done.stderr
    else:
        assert done.returncode == 2 and "changed while it was in use" in done.stderr, done.stdout


def test_nor_may_callbacks_sum_all_its_days_before_and_after_an_append(tmp_path, script):
    for name, days in ("a.zarr", 3), ("b.zarr", 5):
        zarr.create_array(name, name="sst", shape=(days, 4), chunks=(4, 4), dtype="f8")[:] = 1
    opening = dict(imports="import zarr", opening="zarr.open_array(url, path='sst', mode='r')[:].sum(axis=0)")
    done = read_in_two_rounds(tmp_path, script, opening, "os.system('cp -rT b.zarr a.zarr')")
    assert done.stdout == "6.0 3.0\n" or "changed while it was in use" in done.stderr, done.stdout


def select_as_it_grows(tmp_path, script, selection, zarr_format=3, days_in_chunk=4):
    """One block selects from three days, and then the other from five. Each day's cells have its number."""
    for name, days in ("a.zarr", 3), ("b.zarr", 5):
        dates = pd.date_range("2024-01-01", periods=days)
        xr.Dataset({"sst": (("time", "x"), np.arange(1., days + 1).repeat(4).reshape(days, 4)),
                    "edges": (("time", "side"), np.stack([dates, dates + pd.Timedelta("1D")], axis=1))},
                   {"time": ("time", dates, {"bounds": "edges"}), "issued": ("time", dates)}).to_zarr(
            name, zarr_format=zarr_format, consolidated=True,
            encoding={"sst": {"chunks": (days_in_chunk, 4)}, "edges": {"chunks": (10, 2)}, "issued": {"chunks": (10,)},
                      "time": {"chunks": (10,), "units": "days since 2024-01-01"}})
    job = script(f"""
        import os, sys, numpy as np, xarray as xr, zarr, blockwork as bw
        url = sys.argv[1]

        def select():
            group = zarr.open_group(url, mode="r")
            return float(np.asarray({selection}).sum())

        job = bw.Job(blocks=2)
        job.load(lambda: 0)
        first = job.merge(lambda state, block: 0. if block.id else select(), max)
        job.merge(lambda state: 0, max)
        job.merge(lambda state, block: block.id or os.system("cp -rT b.zarr a.zarr"), max)
        job.merge(lambda state: 0, max)
        second = job.merge(lambda state, block: select() if block.id else 0., max)
        result = job.run(machines=2, processes=2, commit="every")
        print(result.get(first), result.get(second))
        """)
    with serving(tmp_path) as url:
        return subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)


@pytest.mark.parametrize("selection, zarr_format, days_in_chunk", [
    ("group['sst'][-1]", 2, 4), ("group['sst'].vindex[[0, -1], [1, 1]]", 3, 4),
    ("xr.open_dataset(url, engine='zarr').sst.isel(time=[-1, 0])", 3, 4), ("xr.open_zarr(url).sst.mean()", 3, 1)])
def test_nor_may_one_host_read_a_day_that_another_did_not_see(tmp_path, script, selection, zarr_format, days_in_chunk):
    done = select_as_it_grows(tmp_path, script, selection, zarr_format, days_in_chunk)
    assert done.returncode == 2 and "a.zarr/sst changed" in done.stderr and "a length of 3" in done.stderr, done


@pytest.mark.parametrize("selection, zarr_format", [
    ("group['sst'].oindex[group['time'][:] == 2]", 3), ("(xr.open_zarr(url).sst * 1).sel(time='2024-01-03')", 3),
    ("xr.open_dataset(url, engine='zarr').sel(time=slice('2024-01-03', '2024-01-03')).load().sst", 2)])
def test_but_each_may_look_up_an_old_day_among_all_the_dates(tmp_path, script, selection, zarr_format):
    done = select_as_it_grows(tmp_path, script, selection, zarr_format)
    assert done.stdout == "12.0 12.0\n", done.stderr


@pytest.mark.known_issue("callbacks-see-a-growing-store-at-two-lengths")
@pytest.mark.parametrize("selection", ["group['sst'][-3]", "xr.open_zarr(url).sst.sum()"])
def test_nor_may_they_use_its_length_where_no_selection_shows_it(tmp_path, script, selection):
    done = select_as_it_grows(tmp_path, script, selection, days_in_chunk=8)
    assert "changed while it was in use" in done.stderr or len(set(done.stdout.split())) == 1, done.stdout


@pytest.mark.parametrize("habit", ["no HEAD", "a new ETag each time"])
@pytest.mark.parametrize("is_sharded", [False, True])
def test_nor_need_its_server_give_steady_versions(tmp_path, script, monkeypatch, habit, is_sharded):
    if habit != "no HEAD":
        monkeypatch.setattr("web_server.zlib", types.SimpleNamespace(crc32=lambda _, n=itertools.count(): next(n)))
    shards = {"shape": (2, 20, 30), "index_location": "start"}  # this server does not give the last bytes of a file
    create(shards if is_sharded else None)[1:] = 1
    done = read_in_two_rounds(tmp_path, script, REMOTE_OPENINGS["obstore"], None, answers_head=habit != "no HEAD")
    assert done.stdout == "600.0 600.0\n", done.stderr


@pytest.mark.parametrize("package", ["catalog", pytest.param(
    "portal", marks=pytest.mark.known_issue("chunks-of-a-store-that-the-job-does-not-know-are-land"))])
def test_nor_may_one_change_that_a_package_opens(tmp_path, script, monkeypatch, package):
    (folder := tmp_path / "site-packages/catalog").mkdir(parents=True)
    (folder / "__init__.py").write_text("from .stores import sst")
    (folder / "stores.py").write_text("import zarr\ndef sst(url): return zarr.open_array(url, path='sst', mode='r')")
    (folder.parent / "portal.py").write_text("from catalog import sst")
    monkeypatch.setenv("PYTHONPATH", str(folder.parent), prepend=":")
    create()[1:] = 7
    os.rename("a.zarr", "b.zarr")
    create()[1:] = 1
    done = read_in_two_rounds(tmp_path, script, dict(imports=f"import {package}", opening=f"{package}.sst(url)"),
                              REMOTE_CHANGES["rewritten"][0])
    assert done.returncode == 2 and "changed while it was in use" in done.stderr, done.stdout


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


@pytest.mark.parametrize("repeated", [_retries.repeated, lambda ask: _urls.patiently("a.nc", ask)],
                         ids=["a read", "the check for a replaced file"])
def test_what_a_failed_attempt_has_left_is_collected_before_the_next(monkeypatch, repeated):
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
        assert repeated(attempt) is None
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


def in_form(form, name="a.zarr", variable="sst"):
    if form == "Zarr's own":
        cells = dask.array.from_array(zarr.open_array(f"{name}/{variable}", mode="r"), inline_array=True)
        return xr.DataArray(cells, dims=xr.open_zarr(name)[variable].dims)
    opened = xr.open_dataset(name, engine="zarr", chunks={}, inline_array=form == "inlined")
    return (dask.optimize(opened)[0] if form == "optimized" else opened)[variable]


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


@pytest.mark.parametrize("form", ["optimized", "inlined", "Zarr's own"])
def test_so_is_a_mean_before_the_job_of_another_version(form):
    currents()
    u = in_form(form, variable="u")
    job = bw.Job.like(anomaly := u - u.mean())
    job.load(anomaly)
    add_ten()
    with pytest.raises(bw.BadInput, match="a.zarr/u/? changed"):
        job.run(processes=1)


def test_another_variable_of_an_optimized_graph_may_change():
    currents()
    v = in_form("optimized", variable="v")
    zarr.open_array("a.zarr/u", mode="r+").attrs["scale_factor"] = 2
    assert bw.reduce(v, "max", processes=1) == v.max()


@pytest.mark.parametrize("name", ["a.zarr", "a.nc"])
def test_a_forecast_that_is_older_than_the_script_and_is_renamed_into_place_is_refused(monkeypatch, name):
    monkeypatch.setattr(_replaced, "_start_of_process", lambda: float("inf"))
    for folder, day in ("latest", 1), ("next", 2):
        os.mkdir(folder)
        (forecast(day).to_zarr if name == "a.zarr" else forecast(day).to_netcdf)(f"{folder}/{name}")
    with xr.open_dataset(f"latest/{name}") as file:
        sst = file.sst
    os.rename("latest", "last")
    os.rename("next", "latest")
    with pytest.raises(bw.BadInput, match="was replaced.*'time'"):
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
        for sound in sea.u[::-2, 3].diff("time"), sea.u.coarsen(time=2).mean():
            assert bw.reduce(sound, "max", processes=1) == sound.max()
        print(len({call}) > 0, flush=True)
        os.rename("a.zarr", "old.zarr")
        os.rename("b.zarr", "a.zarr")
        {call}
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, url], capture_output=True, text=True)
    assert done.stdout == "True\n" and "as its coordinates show" in done.stderr, done.stderr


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


def test_so_is_a_remote_file_that_the_census_copies(tmp_path, script):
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


@pytest.mark.parametrize("is_remote, days_in_a_chunk, event, outcome", [
    (True, 1, "append()", "is the same"), (True, 3, "append()", "is the same"), (False, 3, "append()", "is the same"),
    (True, 3, "append(); u[7] += 1", "changed"), (False, 3, "append(); u[7] += 1", "changed"),
    (True, 1, "append(); u[0] += 1", "changed"), (True, 1, "append(); u.attrs['scale_factor'] = 2", "replaced")])
def test_a_store_may_grow_while_the_census_copies_it(tmp_path, script, is_remote, days_in_a_chunk, event, outcome):
    sea = currents().compute().drop_encoding()
    sea.where(sea.x >= 10).chunk(time=days_in_a_chunk, x=10).to_zarr("a.zarr", mode="w")
    job = script(f"""
        import sys, xarray as xr, zarr, blockwork as bw
        from blockwork._census_copy import Description

        def append():
            global u
            day.to_zarr("a.zarr", append_dim="time")
            u = zarr.open_array("a.zarr/u", mode="r+")

        def write(self, folder, with_fields=True, plain=Description.write):
            paths = plain(self, folder, with_fields)
            if with_fields:
                {event}
            return paths

        part = xr.open_zarr(sys.argv[1]).isel(y=slice(1, None))
        day = xr.open_zarr("a.zarr").isel(time=[0]).drop_vars(["x", "y"]).compute()
        expected = bw.census(part, processes=1)
        Description.write = write
        print("is the same" * (len(expected) > 0 and expected.equals(bw.census(part, processes=1))), file=sys.stderr)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url if is_remote else '.'}/a.zarr"], capture_output=True,
                              text=True)
    assert outcome in done.stderr.splitlines()[-1], done.stderr


@pytest.mark.parametrize("name", ["a.zarr/u/c/0/0/0", "a.nc"])
@pytest.mark.parametrize("is_rewritten", [False, True])
def test_a_file_may_gain_a_link_but_no_other_cells_under_its_old_time(monkeypatch, name, is_rewritten):
    def write(self, folder, with_fields=True, plain=_census_copy.Description.write):
        paths = plain(self, folder, with_fields)
        if with_fields and not os.path.exists("backup"):
            os.link(name, "backup")
            about, cell = os.stat(name), sea.u.values[0, 5, 5]
            with open(name, "r+b") as file:
                file.seek(file.read().index(cell.tobytes()))
                file.write((cell + is_rewritten).tobytes())
            os.utime(name, ns=(about.st_atime_ns, about.st_mtime_ns))
        return paths

    sea = currents().compute().drop_encoding()
    sea.chunk(time=1).to_zarr("a.zarr", mode="w", encoding={"u": {"compressors": None}})
    sea.to_netcdf("a.nc", encoding={"u": {"chunksizes": (1, 20, 30)}})
    part = xr.open_dataset(name.split("/")[0]).isel(time=slice(7))
    expected = bw.census(part, processes=1)
    monkeypatch.setattr(_census_copy.Description, "write", write)
    with pytest.raises(bw.BadInput, match="changed while") if is_rewritten else contextlib.nullcontext():
        assert bw.census(part, processes=1).equals(expected) and len(expected) > 0


@pytest.mark.parametrize("before, meanwhile, outcome", [
    ("os.rename('a.zarr', 'away')", "", "cannot be read"),
    ("zarr.open_array('a.zarr/u', mode='r+').attrs['scale_factor'] = 2", "", "was replaced"),
    ("zarr.open_array('a.zarr/x', mode='r+')[:] += 5", "", "was replaced"),
    ("", "zarr.open_array('a.zarr/v', mode='r+').resize((9, 20, 30)); shutil.rmtree('a.zarr/v/c')", "changed")],
    ids=["away", "packed anew", "moved", "half written with one more day"])
def test_a_store_that_only_fsspec_reads_is_copied_as_it_was_opened(tmp_path, script, before, meanwhile, outcome):
    currents()
    job = script(f"""
        import os, shutil, sys, xarray as xr, zarr, blockwork as bw
        from blockwork._census_copy import Description

        def write(self, folder, with_fields=True, plain=Description.write):
            if with_fields:
                {meanwhile or "pass"}
            return plain(self, folder, with_fields)

        sea = xr.open_zarr(sys.argv[1], storage_options={{"headers": {{"Authorization": "x"}}}})
        {before}
        Description.write = write
        bw.census(sea, processes=1)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    assert done.returncode == 2 and outcome in done.stderr.splitlines()[-1], done.stderr


def test_nor_is_a_mean_computed_from_it_while_it_is_away(run):
    import fsspec

    currents()
    u = xr.open_zarr(fsspec.get_mapper("a.zarr")).u
    with out_of_sight():
        job = bw.Job.like(anomaly := u - u.mean("time").fillna(0))
    job.load(anomaly)
    largest = job.merge(lambda tile: float(np.max(tile)), max)
    assert run(job).get(largest) == pytest.approx(float(anomaly.max()))


def test_a_date_from_another_store_is_not_compared_with_its_namesake():
    forecast(1).to_zarr("a.zarr")
    xr.Dataset({"area": ("x", np.ones(4))}, {"time": pd.to_datetime(["1990-01-01"])}).to_zarr("grid.zarr")
    day = xr.open_zarr("a.zarr").isel(time=2).assign(area=xr.open_zarr("grid.zarr").area)
    assert bw.reduce(day.area, "sum", processes=1) == 4


def test_two_dots_after_a_link_lead_where_they_do_for_the_system():
    os.makedirs("archive/run")
    os.symlink("archive/run", "latest")
    forecast(1).to_zarr("a.zarr")
    forecast(2).to_zarr("archive/a.zarr")
    assert bw.open("latest/../a.zarr", "sst").values[0, 0] == 2
    sst = xr.open_zarr(zarr.storage.LocalStore("latest/../a.zarr", read_only=True)).sst
    assert bw.reduce(sst, "min", processes=1) == 2


@pytest.mark.parametrize("route", ["an open file", "delayed"])
def test_a_file_that_is_rewritten_during_a_job_is_refused_by_any_route(run, route):
    def read_and_rewrite(block):
        cells = block.read(sst)
        with open("a.nc", "r+b") as file:
            corrected = file.read().replace(np.ones(2000).tobytes(), np.full(2000, 7.).tobytes())
            file.seek(0)
            file.write(corrected)
        return cells

    def read():
        with xr.open_dataset("a.nc") as file:
            return file.sst.values

    xr.Dataset({"sst": ("x", np.ones(2000))}).to_netcdf("a.nc", engine="netcdf4")
    with open("a.nc", "rb") as file, xr.open_dataset(file, engine="h5netcdf") as opened:
        sst = opened.sst if route == "an open file" else xr.DataArray(
            dask.array.from_delayed(dask.delayed(read)(), (2000,), "f8"), dims="x")
        job = bw.Job.like(sst, blocks={"x": 1})
        job.load(read_and_rewrite, rereadable=sst)
        try:
            found = run(job)
        except bw.BadInput as error:
            found = error
    assert "changed" in str(found)


OPENERS = {"a group": lambda: xr.open_dataset("a.nc", group="ocean", cache=False).sst,
           "Zarr's own": lambda: zarr.open_array("a.zarr/sst", mode="r"),
           "writable": lambda: zarr.open_array("a.zarr/sst", mode="r+"),
           "a writable map": lambda: np.load("a.npy", mmap_mode="r+")}


@pytest.mark.parametrize("opener, is_changed", list(itertools.product(OPENERS, [False, True])))
def test_what_its_library_reads_after_loading_may_not_change_either(run, opener, is_changed):
    def rewrite(seen, block):
        if is_changed and block.id == 0:
            os.system("cp b.nc a.nc && cp -r b.zarr/sst/c a.zarr/sst")
            os.system(f"{UNSEEN} dd if=b.npy of=a.npy conv=notrunc status=none")
        return 0

    for name, value in ("a", 1.), ("b", 7.):
        cells = xr.DataArray(np.full((2, 100_000), value), dims=("time", "x"), name="sst")
        cells.to_netcdf(f"{name}.nc", group="ocean")
        cells.to_zarr(f"{name}.zarr", zarr_format=3)
        np.save(f"{name}.npy", cells)
    sst = OPENERS[opener]()
    job = bw.Job(cells=sst.shape, blocks=(2, 1))
    job.load(lambda block: float(block.read(sst).max()), rereadable=True)
    job.merge(lambda seen: 0, max)
    job.merge(rewrite, max)
    rise = job.merge(lambda seen, block: float(block.read(sst).max()) - seen, max)
    with pytest.raises(bw.BadInput, match="changed") if is_changed else contextlib.nullcontext():
        assert run(job).get(rise) == 0


@pytest.mark.parametrize("use", ["a method", pytest.param(
    "a function", marks=pytest.mark.known_issue("an-array-that-is-open-for-writing-can-change-after-loading"))])
def test_nor_may_a_writable_map_that_callbacks_index(run, use):
    declared_folder()
    os.utime("one.bin", (1, 1))
    cells = np.memmap("one.bin", "f8")
    read = (lambda state: float(cells[:9].sum())) if use == "a method" else lambda state: float(np.sum(cells[:9]))
    assert refuses_or_reads_the_same(run, read, f"{UNSEEN} dd if=seven.bin of=one.bin conv=notrunc status=none")


@pytest.mark.parametrize("route", ["a function", "a view", "a list", "a default", "another map", "its file"])
def test_but_the_job_may_fill_one_and_then_read_it(run, route):
    def store(array):
        np.asarray(array)[:] = 7

    declared_folder()
    os.utime("one.bin", (1, 1))
    cells = np.memmap("one.bin", "f8")
    view, listed = np.asarray(cells)[:], [cells]
    fill = {"a function": lambda state: store(cells), "a view": lambda state: store(view),
            "a list": lambda state: store(listed[0]), "a default": lambda state, *, out=cells: store(out),
            "another map": lambda state: store(np.memmap("one.bin", "f8")),
            "its file": lambda state: os.system("dd if=seven.bin of=one.bin conv=notrunc status=none")}[route]
    job = bw.Job(cells=2000, blocks=2)
    job.load(lambda: 0, rereadable=True)
    job.merge(lambda state: 0, max)
    job.each(fill)
    job.merge(lambda state: 0, max)
    least = job.merge(lambda state, block: block.read(cells).min(), min)
    assert run(job).get(least) == 7


def test_a_check_passes_a_job_in_which_one_block_fills_an_array():
    def store(array, block):
        if block.id == 0:
            array[:] = 1

    rows = zarr.create_array("rows.zarr", shape=(2, 10), dtype="f8")
    job = bw.Job(cells=4, blocks=4)
    job.load(lambda: 0, rereadable=True)
    job.merge(lambda state: 0, max)
    job.each(lambda state, block: store(rows, block))
    job.run(check=True)


def test_but_a_callback_may_then_hand_an_array_on_to_be_written(run):
    def store(array, row):
        array[row] = 1

    rows = zarr.create_array("rows.zarr", shape=(2, 10), chunks=(1, 10), dtype="f8")
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable=True)
    job.merge(lambda state: 0, max)
    job.each(lambda state, block: store(rows, block.id))
    run(job)
    assert rows[:].all()


@pytest.mark.parametrize("kind", ["an array", "a group", pytest.param(
    "a map", marks=pytest.mark.known_issue("a-filled-array-is-changed-input-after-a-recovery"))])
def test_even_if_a_block_is_loaded_again_afterwards(run, monkeypatch, kind):
    def store(array, row):
        (array["rows"] if kind == "a group" else array)[row] = 1
        return 0

    def die_once(state, block):
        if block.id == 0 and not os.path.exists("has died"):
            open("has died", "w").close()
            os.kill(os.getpid(), signal.SIGKILL)
        return 0

    rows = zarr.create_array("rows.zarr", shape=(2, 10), chunks=(1, 10), dtype="f8")
    if kind == "a group":
        (rows := zarr.open_group("out.zarr")).create_array("rows", shape=(2, 10), chunks=(1, 10), dtype="f8")
    elif kind == "a map":
        monkeypatch.setattr("blockwork._identity.is_recent", lambda path: False)  # as if another had made it
        np.save("rows.npy", np.zeros((2, 10)))
        os.utime("rows.npy", (1, 1))
        rows = np.load("rows.npy", mmap_mode="r+")
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable=True)
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: store(rows, block.id), max)
    job.merge(lambda state: 0, max)
    job.merge(die_once, max)
    try:
        run(job, commit=1000)
    except bw.BadInput as refusal:
        raise AssertionError(refusal) from None


@pytest.mark.parametrize("recovery", ["replay", "rollback"])
@pytest.mark.parametrize("old, new, rereadable", [(1, 7, True), (0, 7, True), (1, 0, True), (1, 0, False)],
                         ids=["overwritten", "written", "deleted", "deleted, and not loaded again"])
def test_but_what_it_wrote_before_the_failure_is_not_read_in_an_earlier_step(run, recovery, old, new, rereadable):
    def store(array, row):
        array[row] = new
        return 0

    def die_once(state, block):
        if block.id == 1 and not os.path.exists("died"):
            os.mkdir("died")
            os.kill(os.getpid(), signal.SIGKILL)
        return 0

    (rows := zarr.create_array("rows.zarr", shape=2, chunks=(1,), dtype="f8"))[:] = old
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable=rereadable)
    job.merge(lambda state: 0, max)
    job.each(lambda state, block: np.asarray(rows)[block.id])
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: store(rows, block.id), max)
    job.merge(lambda state: 0, max)
    job.merge(die_once, max)
    total = job.merge(float, operator.add)
    try:
        assert run(job, recovery=recovery, commit=1000).get(total) == 2 * old
    except bw.BadInput as refusal:
        assert "rows.zarr/c/" in str(refusal) and "changed" in str(refusal)


def test_but_a_writable_array_that_load_reads_is_still_input(run):
    def load():
        cells = np.asarray(rows).sum()
        os.system(rewrite)
        return cells

    rewrite, rows = ones_and_sevens(), zarr.open_array("a.zarr/sst", mode="r+")
    job = bw.Job(blocks=1)
    job.load(load, rereadable=True)
    job.merge(lambda state: np.asarray(rows).sum(), max)
    with pytest.raises(bw.BadInput, match="changed"):
        run(job)


def test_or_fill_a_store_that_xarray_has_opened(run):
    def store(state, block):
        region = {"time": slice(block.id, block.id + 1), "x": slice(None)}
        out.isel(region).copy(data={"sst": np.ones((1, 10))}).to_zarr("out.zarr", region=region)
        return 0

    xr.Dataset({"sst": (("time", "x"), np.zeros((2, 10)))}).chunk(time=1).to_zarr("out.zarr", compute=False)
    out = xr.open_zarr("out.zarr")
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable=True)
    job.merge(lambda state: 0, max)
    job.merge(store, max)
    try:
        run(job)
    except bw.BadInput as refusal:
        raise AssertionError(refusal) from None
    assert (xr.open_zarr("out.zarr").sst == 1).all()


@pytest.mark.parametrize("is_named_by_load", [False, True])
def test_it_may_fill_that_in_parts_and_beside_input_that_is_compared(run, is_named_by_load):
    def store(state, block):
        if not is_named_by_load:
            assert block.read(sst).all()
        for half in slice(0, 5), slice(5, 10):
            region = {"time": slice(block.id, block.id + 1), "x": half}
            out.isel(region).copy(data={"sst": np.ones((1, 5))}).to_zarr("out.zarr", region=region)
        return 0

    def load_with_sizes():
        return out.sizes["x"]

    cells = xr.Dataset({"sst": (("time", "x"), np.ones((2, 10)))})
    cells.to_netcdf("a.nc", group="ocean")
    cells.chunk(time=1).to_zarr("out.zarr", compute=False)
    sst, out = None if is_named_by_load else OPENERS["a group"](), xr.open_zarr("out.zarr")
    job = bw.Job(cells=(2, 10), blocks=(2, 1))
    job.load(load_with_sizes if is_named_by_load else lambda: 0, rereadable=True)
    job.merge(lambda state: 0, max)
    job.merge(store, max)
    run(job)
    assert (xr.open_zarr("out.zarr").sst == 1).all()


@pytest.mark.parametrize("route", ["block.read", "values", "a Zarr group"])
@pytest.mark.parametrize("change", ["rewritten", "was land"])
def test_but_what_it_does_read_from_such_a_store_may_not_change(run, route, change):
    def read(state, block):
        cells = block.read(sea.sst) if route == "block.read" else sea["sst"][block.id]
        return float(np.nansum(np.asarray(cells)))

    def rewrite(state, block):
        os.makedirs(f"a.zarr/sst/c/{block.id}", exist_ok=True)
        os.replace(f"b.zarr/sst/c/{block.id}/0", f"a.zarr/sst/c/{block.id}/0")
        return 0

    for name, value in ("a", 1. if change == "rewritten" else np.nan), ("b", 7.):
        xr.DataArray(np.full((2, 10), value), dims=("time", "x"), name="sst").chunk(time=1).to_zarr(
            f"{name}.zarr", zarr_format=3)
    sea = zarr.open_group("a.zarr", mode="r") if route == "a Zarr group" else xr.open_zarr("a.zarr")
    job = bw.Job(cells=(2, 10), blocks=(2, 1))
    job.load(lambda: 0, rereadable=True)
    before = job.merge(read, operator.add)
    job.merge(rewrite, max)
    after = job.merge(read, operator.add)
    try:
        result = run(job)
    except bw.BadInput as refusal:
        assert "changed" in str(refusal)
    else:
        assert result.get(before) == result.get(after)


def refuses_or_reads_the_same(run, read, command, rereadable=True):
    job = bw.Job(cells=(2, 10), blocks=(2, 1))
    job.load(lambda: 0, rereadable=rereadable)
    job.merge(lambda state: 0, max)  # by now, every worker has loaded and has compared the input
    before = job.merge(read, operator.add)
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: os.system(command) if block.id == 0 else 0, max)
    job.merge(lambda state: 0, max)
    after = job.merge(read, operator.add)
    try:
        result = run(job)
    except bw.BadInput as refusal:
        return "changed" in str(refusal)
    return result.get(before) == result.get(after)


UNSEEN = "env -u LD_PRELOAD"  # so that a program stands for a process outside the job


def ones_and_sevens():
    """Returns a command that writes the second store's cells over those of the first."""
    for name, value in ("a", 1.), ("b", 7.):
        xr.DataArray(np.full((2, 10), value), dims=("time", "x"), name="sst").chunk(time=1).to_zarr(
            f"{name}.zarr", zarr_format=3, consolidated=False)
    return "cp -r b.zarr/sst/c a.zarr/sst"


@pytest.mark.parametrize("change", ["cells", "scale"])
def test_nor_may_it_if_the_callback_opens_that_store_again(run, change):
    def read(state, block):
        again = zarr.open_group("a.zarr") if change == "cells" else xr.open_zarr("a.zarr", consolidated=False)
        return float(again["sst"][block.id].sum()) / sea.sizes["x"]

    rewrite = ones_and_sevens()
    rescale = """sed -i 's/"attributes": {/&"scale_factor": 2.0,/' a.zarr/sst/zarr.json"""
    sea = xr.open_zarr("a.zarr", consolidated=False)
    assert refuses_or_reads_the_same(run, read, rewrite if change == "cells" else rescale)


def test_nor_may_a_declared_path_that_a_later_callback_opens(run):
    assert refuses_or_reads_the_same(run, lambda state: float(zarr.open_array("a.zarr/sst", mode="r")[:].sum()),
                                     f"{UNSEEN} {ones_and_sevens()}", rereadable="a.zarr")


@pytest.mark.parametrize("writer", ["another process", "the job"])
@pytest.mark.parametrize("reader", ["NumPy", "netCDF4", "a program", "none"])
def test_but_only_if_it_is_opened_and_the_job_has_not_written_it(run, reader, writer):
    def read(state):
        if reader == "netCDF4":
            with xr.open_dataset("0.nc", engine="netcdf4") as file:
                return float(file.sst.max())
        if reader == "a program":
            return np.frombuffer(subprocess.check_output(["cat", "0.bin"])).max()
        return np.fromfile("0.bin").max() if reader == "NumPy" else 0

    write_day(0, 1)
    write_day(1, 7)
    prefix = "" if writer == "the job" else UNSEEN
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: np.fromfile("0.bin").max(), rereadable=["0.bin", "0.nc"])
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: block.id or os.system(f"{prefix} sh -c 'mv 1.bin 0.bin; mv 1.nc 0.nc'"), max)
    job.merge(lambda state: 0, max)
    job.merge(read, max)
    with pytest.raises(bw.BadInput, match="changed") if prefix and reader != "none" else contextlib.nullcontext():
        run(job)


def declared_folder():
    os.mkdir("data")
    for name, value in ("data/a.bin", 1.), ("one.bin", 1.), ("seven.bin", 7.):
        np.full(2000, value).tofile(name)


def read_or_land(path):
    try:
        return np.fromfile(path).max()
    except FileNotFoundError:
        return 0


@pytest.mark.parametrize("route", ["a link beneath it", "a link to it", "a new file", "a file that was absent"])
def test_nor_may_a_declared_file_that_is_new_or_is_reached_by_a_link(run, route):
    def read(state, block):
        if route == "a new file" and not os.path.exists(path):
            os.system(f"{UNSEEN} ln one.bin {path} 2> /dev/null")
        return read_or_land(path)

    declared_folder()
    os.mkdir("archive")
    shutil.copy("one.bin", "archive/a.bin")
    os.symlink("../archive", "data/older")
    os.symlink("data", "latest")
    path = {"a link beneath it": "data/older/a.bin", "a link to it": "latest/a.bin"}.get(route, "data/new.bin")
    assert refuses_or_reads_the_same(run, read, f"{UNSEEN} mv seven.bin {path}", rereadable="data")


@pytest.mark.parametrize("written, read", [("data/new.bin", "latest/new.bin"), ("latest/a.bin", "data/a.bin"),
                                           ("archive/a.bin", "data/older/a.bin")])
def test_but_the_job_may_write_one_by_any_of_its_names(run, written, read):
    declared_folder()
    os.mkdir("archive")
    shutil.copy("one.bin", "archive/a.bin")
    os.symlink("../archive", "data/older")
    os.symlink("data", "latest")
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable="data")
    job.merge(lambda state: 0, max)
    job.merge(lambda state: read_or_land(read), max)
    job.merge(lambda state, block: block.id or np.full(9, 7.).tofile(written) or 0, max)
    job.merge(lambda state: 0, max)
    largest = job.merge(lambda state: read_or_land(read), max)
    assert run(job).get(largest) == 7


@pytest.mark.parametrize("command, path", [("mv made data/new", "data/new/a.bin"), ("mv made data", "data/made/a.bin"),
                                           ("ln -s ../made/a.bin data/new.bin", "data/new.bin")])
def test_and_its_programs_may_put_a_folder_or_a_link_where_it_had_looked(run, command, path):
    declared_folder()
    os.renames("seven.bin", "made/a.bin")
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: read_or_land(path), rereadable="data")
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: block.id or os.system(command), max)
    job.merge(lambda state: 0, max)
    largest = job.merge(lambda state: read_or_land(path), max)
    assert run(job).get(largest) == 7


@pytest.mark.parametrize("handle", ["a file", "a map"])
@pytest.mark.parametrize("change", ["cp", "mv"])
def test_nor_may_one_that_is_read_through_a_handle_from_an_earlier_callback(run, handle, change):
    def read(state):
        if not kept:
            kept.append(np.memmap("data/a.bin", "f8", "r") if handle == "a map" else os.open("data/a.bin", os.O_RDONLY))
        return (kept[0] if handle == "a map" else np.frombuffer(os.pread(kept[0], 80, 0))).max()

    declared_folder()
    os.utime("data/a.bin", (1, 1))
    kept, job = [], bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable="data")
    job.merge(lambda state: 0, max)
    job.merge(read, max)
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: block.id or os.system(f"{UNSEEN} {change} seven.bin data/a.bin"), max)
    job.merge(lambda state: 0, max)
    largest = job.merge(read, max)
    with pytest.raises(bw.BadInput, match="changed") if change == "cp" else contextlib.nullcontext():
        assert run(job).get(largest) == 1  # the handle still leads to a file that was replaced


def test_but_one_that_load_has_only_failed_to_close_may_grow(run):
    write_day(0, 1)
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: float(xr.open_dataset("0.nc", engine="netcdf4").sst.max()), rereadable="0.nc")
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: block.id or os.system(f"{UNSEEN} sh -c 'echo >> 0.nc'"), max)
    job.merge(lambda state: 0, max)
    largest = job.merge(float, max)
    assert run(job).get(largest) == 1


@pytest.mark.parametrize("command", ["/bin/cat data/a.bin", pytest.param(
    "/bin/sh read.sh", marks=pytest.mark.known_issue("an-array-that-is-open-for-writing-can-change-after-loading"))],
    ids=["named", "not named"])
def test_nor_may_one_that_a_program_without_the_hooks_reads(run, command):
    def read(state):
        return np.frombuffer(subprocess.check_output(["env", "-i", *command.split()])).max()

    declared_folder()
    with open("read.sh", "w") as file:
        file.write("/bin/cat data/a.bin")
    assert refuses_or_reads_the_same(run, read, f"{UNSEEN} sh -c 'mv seven.bin data/a.*'", rereadable="data")


@pytest.mark.parametrize("writer", [f"{UNSEEN} cp seven.bin data/a.bin", "sh -c 'cp seven.bin data/a.*'"])
def test_but_such_a_program_may_read_what_another_has_written(run, writer):
    declared_folder()
    os.utime("data/a.bin", (1, 1))
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable="data")
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: block.id or os.system(writer), max)
    job.merge(lambda state: 0, max)
    largest = job.merge(lambda state: np.frombuffer(
        subprocess.check_output(["env", "-i", "/bin/cat", "data/a.bin"])).max(), max)
    assert run(job).get(largest) == 7


@pytest.mark.parametrize("opener", ["the script", "the callback"])
def test_a_job_may_fill_a_map_beneath_a_declared_path_and_read_it(run, opener):
    def store(array, row):
        array[row] = 1
        return 0

    os.mkdir("data")
    np.save("data/rows.npy", np.zeros(2))
    os.utime("data/rows.npy", (1, 1))
    rows = np.load("data/rows.npy", mmap_mode="r+") if opener == "the script" else None
    job = bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable="data")
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: store(np.load("data/rows.npy", "r+") if rows is None else rows, block.id), max)
    job.merge(lambda state: 0, max)
    total = job.merge(lambda state: np.load("data/rows.npy").sum(), max)
    assert run(job).get(total) == 2


def test_nor_one_part_of_an_array_while_the_job_fills_another(run):
    def store(array):
        array[1] = 3

    def read(state, block):
        if block.id == 1:
            store(rows)
        return float(rows[0].sum())

    rewrite, rows = ones_and_sevens(), zarr.open_array("a.zarr/sst", mode="r+")
    assert refuses_or_reads_the_same(run, read, rewrite)


def test_nor_an_array_whose_attributes_the_job_writes(run):
    def mark(array):
        array.attrs["is_checked"] = True

    def read(state, block):
        cells = np.asarray(rows)
        if block.id == 1:
            mark(rows)
        return float(cells.sum())

    rewrite, rows = ones_and_sevens(), zarr.open_array("a.zarr/sst", mode="r+")
    assert refuses_or_reads_the_same(run, read, rewrite)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("way", ["overwritten", "removed", "resized"])
def test_but_the_job_may_empty_it(run, zarr_format, way):
    def make():
        return zarr.create_array("rows.zarr", shape=4, chunks=(1,), dtype="f8", zarr_format=zarr_format, overwrite=True)

    def empty(array):
        if way == "resized":
            return array.resize(0), array.resize(4)
        if way == "removed":
            shutil.rmtree("rows.zarr")
        return make()

    def fill(array):
        array[:] = 1

    rows, job = make(), bw.Job(cells=2, blocks=2)
    job.load(lambda: 0, rereadable=True)
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: block.id or fill(rows) is None, max)
    job.merge(lambda state: 0, max)
    before = job.merge(lambda state: np.asarray(rows).sum(), max)
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: block.id or empty(rows) is None, max)
    job.merge(lambda state: 0, max)
    after = job.merge(lambda state: np.asarray(rows).sum(), max)
    result = run(job)
    assert (result.get(before), result.get(after)) == (4, 0)


@pytest.mark.parametrize("way", ["set to the fill value", "made anew", "removed by another"])
@pytest.mark.parametrize("rereadable", [None, True, "data"])
def test_or_delete_a_chunk_that_was_there_at_the_launch(run, way, rereadable):
    def make():
        return zarr.create_array("data/rows.zarr", shape=4, chunks=(2,), dtype="f8", overwrite=True)

    def delete(array):
        if way == "removed by another":
            return os.system(f"{UNSEEN} rm data/rows.zarr/c/0")
        (make() if way == "made anew" else array)[:] = [0, 0, 1, 1]

    (rows := make())[:] = 1
    job = bw.Job(cells=4, blocks=4)
    job.load(lambda: 0, rereadable=rereadable)
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block: bool(block.id or delete(rows)), max)
    job.merge(lambda state: 0, max)
    total = job.merge(lambda state: np.asarray(rows).sum(), operator.add)
    with pytest.raises(bw.BadInput, match="changed") if way == "removed by another" else contextlib.nullcontext():
        assert run(job).get(total) == 8


def test_a_writable_array_may_be_filled_in_parts_and_then_read(run):
    def store(array, row, value):
        array[row, :5] = value

    rows = zarr.create_array("rows.zarr", shape=(2, 10), chunks=(1, 10), dtype="f8")
    job = bw.Job(cells=(2, 10), blocks=(2, 1))
    job.load(lambda: 0, rereadable=True)
    for value in 1, 2:
        job.merge(lambda state: 0, max)
        job.each(lambda state, block, value=value: store(rows, 1 - block.id, value))
        job.merge(lambda state: 0, max)
        total = job.merge(lambda state, block: block.read(rows).sum(), operator.add)
    assert run(job).get(total) == 20


def stacked(read, days=4, shape=(40, 50)):
    parts = [dask.array.from_delayed(dask.delayed(read)(day), shape, "f8") for day in range(days)]
    return xr.DataArray(dask.array.stack(parts), dims=("time", "y", "x"))


def write_day(day, value):
    xr.Dataset({"sst": (("y", "x"), np.full((40, 50), float(value)))}).to_netcdf(f"new{day}.nc", engine="netcdf4")
    np.full(2000, float(value)).tofile(f"new{day}.bin")
    for kind in "nc", "bin":
        os.replace(f"new{day}.{kind}", f"{day}.{kind}")


ONE_AT_A_TIME = dask.utils.SerializableLock()  # netCDF4 is not safe for threads


def read_day(day):
    with ONE_AT_A_TIME:
        return xr.load_dataset(f"{day}.nc", engine="netcdf4").sst.values


READERS = {"netCDF4": read_day,
           "fromfile": lambda day: np.fromfile(f"{day}.bin").reshape(40, 50),
           "memmap": lambda day: np.array(np.memmap(f"{day}.bin", "f8", shape=(40, 50))),
           "a program": lambda day: np.frombuffer(subprocess.check_output(["cat", f"{day}.bin"])).reshape(40, 50)}


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("is_changed", [False, True])
def test_no_output_has_cells_of_a_file_that_changed_after_a_task_had_read_it(reader, is_changed):
    def copy(cells):
        if is_changed and (cells == 2).all():
            write_day(2, 7)
        return cells

    for day in range(4):
        write_day(day, day)
    with pytest.raises(bw.BadInput, match=r"2\.\w+, which a task") if is_changed else contextlib.nullcontext():
        bw.map_overlap(copy, stacked(READERS[reader]), depth=0, blocks={"time": 4}, output="out.zarr", processes=2)
    assert os.path.exists("out.zarr") != is_changed


@pytest.mark.parametrize("reader", ["netCDF4", "fromfile"])
def test_nor_is_a_mean_used_that_tasks_computed_from_the_old_file(run, reader):
    for day in range(8):
        write_day(day, day)
    sst = stacked(READERS[reader], days=8)
    job = bw.Job.like(anomaly := sst - sst.mean("time"), blocks={"time": 2})
    job.load(anomaly)
    job.merge(lambda tile: float(np.sum(tile)), operator.add)
    write_day(2, 7)
    with pytest.raises(bw.BadInput, match="which a task"):
        run(job)


def test_nor_does_the_census_copy_from_a_file_that_changes_after_a_task_has_read_it(monkeypatch):
    def write(self, folder, with_fields=True, plain=_census_copy.Description.write):
        paths = plain(self, folder, with_fields)
        if with_fields:
            write_day(2, 7)
        return paths

    for day in range(4):
        write_day(day, day)
    km = {"units": "km"}
    sea = xr.Dataset({"u": stacked(READERS["fromfile"]), "v": stacked(READERS["fromfile"])},
                     {"y": ("y", np.arange(40), km), "x": ("x", np.arange(50), km)})
    bw.census(sea, processes=1)
    monkeypatch.setattr(_census_copy.Description, "write", write)
    with pytest.raises(bw.BadInput, match="which a task"):
        bw.census(sea, processes=1)


@pytest.mark.parametrize("has_mean", [False, True])
def test_tasks_may_write_the_files_that_they_read(run, has_mean):
    def convert(day):
        with open("index") as index:  # every worker reads it, and one adds to it
            index.read()
        if day == 3:
            with open("index", "a") as index:
                index.write("3")
        with ONE_AT_A_TIME:
            xr.Dataset({"sst": (("y", "x"), np.full((40, 50), float(day)))}).to_netcdf(f"{day}.nc", engine="netcdf4")
        return read_day(day)

    open("index", "w").close()
    for day in range(8):
        write_day(day, -1)
    sst = stacked(convert, days=8)
    if has_mean:  # which the script computes
        sst = xr.zeros_like(sst) + sst.mean("time")
    job = bw.Job.like(sst, blocks={"time": 8})
    job.load(sst)
    total = job.merge(lambda tile: float(np.mean(tile)), operator.add)
    assert run(job).get(total) == 28


def by_a_program(day, scratch):
    subprocess.run(["cp", f"{day}.bin", scratch], check=True)
    return np.fromfile(scratch)


def by_a_library(day, scratch, engine):
    xr.DataArray(np.fromfile(f"{day}.bin")).to_netcdf(scratch, engine=engine)
    return xr.load_dataarray(scratch, engine=engine).values


def by_a_link(day, scratch):
    os.symlink(f"{day}.bin", scratch)
    cells = np.fromfile(scratch)
    os.remove(scratch)
    return cells


def by_a_folder(day, scratch):
    os.mkdir(f"{scratch}.part")
    shutil.copy(f"{day}.bin", f"{scratch}.part/cells")
    os.rename(f"{scratch}.part", scratch)
    cells = np.fromfile(f"{scratch}/cells")
    os.rename(scratch, f"{scratch}.{os.urandom(8).hex()}")  # so that the next file gets another inode
    return cells


def with_a_touch(day, scratch):
    cells = np.fromfile(f"{day}.bin")
    os.utime(f"{day}.bin", (1, 1))
    return cells


def through_scratch(read):
    def read_alone(day):
        with ONE_AT_A_TIME:
            return read(day, f"scratch{os.getpid()}").reshape(40, 50)

    return stacked(read_alone, days=8)


@pytest.mark.parametrize("read", [
    by_a_program, by_a_link, by_a_folder, with_a_touch,
    *(pytest.param(functools.partial(by_a_library, engine=name), id=name) for name in ("netcdf4", "h5netcdf"))])
def test_tasks_may_use_one_name_for_one_file_after_another(read):
    for day in range(8):
        write_day(day, day)
    with dask.config.set(scheduler="synchronous"):
        sst = through_scratch(read)
        assert bw.reduce(sst - sst.mean("time"), "max", blocks={"time": 8}, processes=2) == 3.5
        km = {"units": "km"}
        sea = xr.Dataset({"u": sst, "v": through_scratch(read)},
                         {"y": ("y", np.arange(40), km), "x": ("x", np.arange(50), km)})
        assert bw.census(sea, processes=1).empty


@pytest.mark.parametrize("read", [by_a_program, by_a_link])
def test_what_they_put_under_that_name_may_still_not_change(read):
    def copy(cells):
        if (cells == 2).all():
            write_day(2, 7)
        return cells

    for day in range(8):
        write_day(day, day)
    with pytest.raises(bw.BadInput, match=r"2\.bin, which a task"):
        bw.map_overlap(copy, through_scratch(read), depth=0, blocks={"time": 8}, output="out.zarr", processes=2)


def write_days_for_programs():
    """A file from the very tick in which the first program starts may be that program's own, and is not watched."""
    for day in range(8):
        write_day(day, day)
    written_ns, coarse_clock = os.stat("7.bin").st_ctime_ns, 5
    wait_until(lambda: time.clock_gettime_ns(coarse_clock) > written_ns, "the next tick")


def test_nor_is_a_mean_used_that_programs_computed_from_the_old_file(run):
    write_days_for_programs()
    sst = stacked(READERS["a program"], days=8)
    job = bw.Job.like(anomaly := sst - sst.mean("time"), blocks={"time": 2})
    job.load(anomaly)
    total = job.merge(lambda tile: float(np.sum(tile)), operator.add)
    write_day(2, 10)
    with contextlib.suppress(bw.BadInput):
        assert run(job).get(total) == 0


@pytest.mark.known_issue("some-changes-to-the-files-of-tasks-go-unseen")
@pytest.mark.parametrize("route", ["before its task ends", "env -i"])
def test_nor_if_the_file_changes_at_once_or_the_program_is_not_watched(run, route):
    def read(day):
        prefix = ["env", "-i"] if route == "env -i" else []
        cells = np.frombuffer(subprocess.check_output([*prefix, "/bin/cat", f"{day}.bin"])).reshape(40, 50)
        if day == 2 and not prefix and (cells == 2).all() and os.path.exists("new.bin"):
            os.kill(outsider, signal.SIGUSR1)
            os.waitpid(outsider, 0)
        return cells

    for day in range(8):
        write_day(day, day)
    np.full(2000, 10.).tofile("new.bin")
    waiting = ("import os, signal; signal.pthread_sigmask(signal.SIG_BLOCK, [10]); print(flush=True); "
               "signal.sigwait([10]); os.replace('new.bin', '2.bin')")
    with (subprocess.Popen([sys.executable, "-c", waiting], stdout=subprocess.PIPE) as writer,
          dask.config.set(scheduler="synchronous")):  # or the end of another task may stamp the file in time
        writer.stdout.readline()
        outsider = writer.pid
        sst = stacked(read, days=8)
        job = bw.Job.like(anomaly := sst - sst.mean("time"), blocks={"time": 2})
        job.load(anomaly)
        writer.send_signal(signal.SIGUSR1)
    total = job.merge(lambda tile: float(np.sum(tile)), operator.add)
    with contextlib.suppress(bw.BadInput):
        assert run(job).get(total) == 0


@pytest.mark.parametrize("route", ["a shell", "its own environment", "compiled code"])
def test_the_script_sees_those_files_by_any_route_and_is_left_as_it_was(run, route):
    def read(day):
        if route == "compiled code":
            return np.full((40, 50), float(ctypes.CDLL("./libday.so").size(f"{day}.bin".encode())))
        if route == "a shell":
            assert os.system(f"cat {day}.bin > /dev/null") == 0
        else:
            subprocess.run(["/bin/cat", f"{day}.bin"], env={}, check=True, stdout=subprocess.DEVNULL)
        return np.ones((40, 50))

    def job_with_a_mean():
        sst = stacked(read, days=8)
        job = bw.Job.like(anomaly := sst - sst.mean("time"), blocks={"time": 2})
        job.load(anomaly)
        job.merge(lambda tile: float(np.sum(tile)), operator.add)
        return job

    if route == "compiled code":
        source = """#include <stdio.h>
            int size(const char* path) { FILE* file = fopen(path, "r"); fseek(file, 0, SEEK_END);
                                         int bytes = ftell(file); fclose(file); return bytes; }"""
        subprocess.run("cc -shared -fPIC -o libday.so -xc -".split(), input=source, text=True, check=True)
    write_days_for_programs()
    before = dict(os.environ), subprocess.Popen.__init__
    job = job_with_a_mean()
    assert (dict(os.environ), subprocess.Popen.__init__) == before
    write_day(2, 10)
    with pytest.raises(bw.BadInput, match=r"2\.bin, which a task"):
        run(job)
    run(job_with_a_mean())


def test_what_a_worker_has_read_counts_after_its_death(run):
    def rewrite_and_die(tile, block):
        if block.id == 0 and not os.path.exists("has died"):
            open("has died", "w").close()
            write_day(0, 7)
            os.kill(os.getpid(), signal.SIGKILL)

    for day in range(4):
        write_day(day, day)
    job = bw.Job.like(sst := stacked(READERS["fromfile"]), blocks={"time": 4})
    job.load(sst)
    job.merge(lambda tile: 0, max)
    job.each(rewrite_and_die)
    job.merge(lambda tile: float(np.mean(tile)), operator.add)
    with pytest.raises(bw.BadInput, match="changed"):
        run(job, commit="every")


@pytest.mark.parametrize("zarr_format, damage, outcome", [
    (2, "", "True"), (3, "", "True"), (2, "os.remove('a.zarr/u/3.0.0')", "restore the store"),
    (2, "zarr.open_consolidated('a.zarr')['x'][:] += 1", "coordinate 'x' shows")])
def test_a_remote_store_with_only_consolidated_metadata_is_copied_if_it_is_whole(tmp_path, script, zarr_format, damage,
                                                                                 outcome):
    sea = currents().compute().drop_encoding()
    sea.to_netcdf("a.nc")
    sea.chunk(time=1).to_zarr("a.zarr", mode="w", zarr_format=zarr_format)
    for document in [*tmp_path.glob("a.zarr/*/.z*"), *tmp_path.glob("a.zarr/*/zarr.json")]:
        document.unlink()
    job = script(f"""
        import os, sys, xarray as xr, zarr, blockwork as bw

        sea = xr.open_zarr(sys.argv[1], storage_options={{"headers": {{"Authorization": "x"}}}})
        {damage}
        print(bw.census(sea, processes=1).cells.equals(bw.census("a.nc", processes=1).cells), file=sys.stderr)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    assert outcome in done.stderr.splitlines()[-1], done.stderr


@pytest.mark.parametrize("name", ["sea level", "level#2", "ice_%", "is it?"])
def test_the_name_of_an_array_on_the_web_may_have_what_a_url_may_not(tmp_path, script, name):
    xr.Dataset({name: ("x", np.ones(4))}).to_zarr("a.zarr")
    os.rename(f"a.zarr/{name}", f"a.zarr/{urllib.parse.quote(name)}")  # this server does not decode paths
    job = script("""
        import sys, blockwork as bw
        print(bw.open(f"{sys.argv[1]}/a.zarr", sys.argv[2]).values.sum())
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, url, name], capture_output=True, text=True)
    assert done.stdout == "4.0\n", done.stderr


@pytest.mark.parametrize("opening, is_consolidated", [
    ("bw.open(url, 'a%20b')", True), ("bw.open(url, 'a%20b')", False), ("bw.open(url + '/a%2520b', 'a%20b')", True),
    ("xr.open_zarr(url)['a%20b']", True)], ids=["the store", "its page of links", "the array", "xarray"])
def test_nor_is_such_an_array_taken_for_another(tmp_path, script, opening, is_consolidated):
    xr.Dataset({"a b": ("x", np.ones(4)), "a%20b": ("x", np.full(4, 2.))}).to_zarr(
        "a.zarr", consolidated=is_consolidated)
    for name in "a%20b", "a b":  # as a server that decodes paths would answer
        os.rename(f"a.zarr/{name}", f"a.zarr/{urllib.parse.quote(name)}")
    job = script(f"""
        import sys, xarray as xr, blockwork as bw
        url = sys.argv[1]
        print(float(bw.reduce({opening}, "sum", processes=1)))
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    assert done.stdout == "8.0\n", done.stderr
