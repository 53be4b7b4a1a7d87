"""A chunk that Zarr cannot find is not land, and a callback reads no store that the job does not know."""

import asyncio
import os
import subprocess
import sys

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
import zarr
from changing_input import create, forecast, in_a_folder_of_its_own  # noqa: F401
from web_server import serving

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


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
    ("", "__import__('zarr').open_array('a.zarr/sst')", "'a.zarr'", "a.zarr"),
    ("import zarr", "zarr.open_array('a.zarr/sst')", "'a.zarr/sst'", "a.zarr/sst/c/2")],
    ids=["declared", "undeclared", "by its path", "imported by xarray", "imported by a callback", "by its own path"])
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


def read_by_a_callback(script, opening, url="", imports="import zarr", before="", rereadable=None):
    job = script(f"""
        import sys, numpy as np, blockwork as bw
        url = sys.argv[1]

        def total():
            {imports}
            return float(np.nansum(np.asarray({opening})))

        job = bw.Job(blocks=2)
        {before}
        job.load(total, rereadable={rereadable})
        found = job.merge(float, max)
        print(job.run(processes=1).get(found))
        """)
    return subprocess.run([sys.executable, job, url], capture_output=True, text=True)


def is_refused(done):
    return done.returncode == 2 and "is not the job's input" in done.stderr.splitlines()[-1]


LOCAL_READS = {
    "an index": lambda: zarr.open_array("a.zarr/sst")[2], "all of it": lambda: zarr.open_array("a.zarr/sst"),
    "oindex": lambda: zarr.open_array("a.zarr/sst").oindex[[2]],
    "vindex": lambda: zarr.open_array("a.zarr/sst").vindex[[2], [0], [0]],
    "a mask": lambda: zarr.open_array("a.zarr/sst").vindex[np.ones((4, 20, 30), bool)],
    "blocks": lambda: zarr.open_array("a.zarr/sst").blocks[2],
    "a coroutine": lambda: asyncio.run(zarr.open_array("a.zarr/sst").async_array.getitem(2)),
    "xarray": lambda: xr.open_zarr("a.zarr", chunks=None).sst[2], "Dask": lambda: xr.open_zarr("a.zarr").sst[2]}


def count_by(run, read, rereadable=None, scratch=()):
    job = bw.Job(blocks=1)
    job.load(lambda: int(np.isfinite(np.asarray(read())).sum()), rereadable=rereadable)
    job.leave_out_of_fingerprint(*scratch)
    count = job.merge(int, max)
    return run(job, machines=1, processes=1).get(count)


@pytest.mark.parametrize("way", LOCAL_READS)
def test_a_store_that_only_a_callback_opens_is_refused_until_it_is_declared(run, way):
    create()[1:] = 1
    os.rename("a.zarr/sst/c/2", "away")
    with pytest.raises(bw.BadInput, match="a.zarr/sst, which is not the job's input.*rereadable="):
        count_by(run, LOCAL_READS[way])
    os.rename("away", "a.zarr/sst/c/2")
    assert count_by(run, LOCAL_READS[way], "a.zarr") == np.isfinite(np.asarray(LOCAL_READS[way]())).sum() > 0


def test_an_array_of_the_input_does_not_vouch_for_the_others_in_its_store(run):
    create()[:] = 1
    other = zarr.create_array("a.zarr", name="other", data=np.ones(3))
    with pytest.raises(bw.BadInput, match="a.zarr/sst, which is not the job's input"):
        count_by(run, lambda: other[0] * zarr.open_array("a.zarr/sst")[2], rereadable=other)


def test_a_store_may_be_declared_by_another_of_its_names_or_lie_in_memory(run):
    create()[:] = 1
    os.symlink("a.zarr", "latest")
    assert count_by(run, lambda: zarr.open_array("latest/sst")[2], "a.zarr") == 600
    assert count_by(run, lambda: zarr.open_array("a.zarr/sst")[2], "latest") == 600
    assert count_by(run, lambda: zarr.create_array({}, data=np.ones(3))) == 3


@pytest.mark.parametrize("name", ["a.zarr", "path"])
def test_scratch_is_named_by_its_path_or_by_the_variable_that_has_that(run, name):
    def fill_and_read():
        zarr.open_array(f"{path}/sst")[0, :15] = 1  # which first looks for the chunks that it writes in part
        return zarr.open_array(f"{path}/sst")

    create()
    path = "a.zarr"
    assert count_by(run, fill_and_read, scratch=[name]) == 450


def test_callbacks_may_fill_a_store_that_they_do_not_read(run):
    def fill(block):
        zarr.open_array("a.zarr/sst")[block.id, :15] = 1

    stored, job = create(), bw.Job(blocks=4)
    job.load(fill)
    run(job)
    assert np.nansum(stored) == 1800


REMOTE_READS = {
    "Zarr": dict(opening="zarr.open_array(url, path='sst', mode='r')[-3]"),
    "beside other input": dict(opening="zarr.open_group(url, mode='r')['sst'][-1] * known[0, 0]",
                               before="import zarr; known = zarr.open_array('a.zarr/sst', mode='r')"),
    "declared": dict(opening="zarr.open_array(url, path='sst', mode='r').vindex[[0, -1], [1, 1]]", rereadable="url"),
    "its dates": dict(imports="import xarray", opening="xarray.open_dataset(url, engine='zarr').sizes['time']"),
    "Dask": dict(imports="import xarray", opening="xarray.open_zarr(url, drop_variables='time').sst.sum()"),
    "obstore": dict(imports="import obstore.store, zarr", opening=(
        "zarr.open_array(zarr.storage.ObjectStore(obstore.store.HTTPStore(url, client_options=dict(allow_http=True)), "
        "read_only=True), path='sst', mode='r')")),
    "a package, by way of another": dict(imports="import portal", opening="portal.sst(url)")}


@pytest.mark.parametrize("way", REMOTE_READS)
def test_a_remote_store_that_only_a_callback_opens_is_refused(tmp_path, script, monkeypatch, way):
    """It could be rewritten, rescaled, emptied or out of sight, or grow between two reads."""
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "catalog.py").write_text("import zarr\ndef sst(url): return zarr.open_array(url, path='sst', mode='r')")
    (folder / "portal.py").write_text("from catalog import sst")
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")
    forecast(1).to_zarr("a.zarr")
    with serving(tmp_path) as url:
        done = read_by_a_callback(script, url=f"{url}/a.zarr", **REMOTE_READS[way])
    assert is_refused(done) and "open it in the script" in done.stderr, done


@pytest.mark.parametrize("habits", [{}, {"answers_head": False}], ids=["HEAD", "no HEAD"])
@pytest.mark.parametrize("is_sharded", [False, True])
def test_it_is_read_once_the_script_opens_it(tmp_path, script, habits, is_sharded):
    shards = {"shape": (2, 20, 30), "index_location": "start"}  # this server does not give the last bytes of a file
    create(shards if is_sharded else None)[1:] = 1
    with serving(tmp_path, **habits) as url:
        done = read_by_a_callback(script, "sst[:3]", f"{url}/a.zarr", imports="",
                                  before="import zarr; sst = zarr.open_array(url, path='sst', mode='r')")
    assert done.stdout == "1200.0\n", done.stderr


def test_the_guards_are_set_in_workers_only(run):
    create()[:] = 1
    before = zarr.Array.get_basic_selection, zarr.storage.LocalStore.get, list(sys.meta_path)
    count_by(run, LOCAL_READS["an index"], "a.zarr")
    assert (zarr.Array.get_basic_selection, zarr.storage.LocalStore.get, sys.meta_path) == before
