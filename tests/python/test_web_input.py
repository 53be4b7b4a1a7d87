"""Input on a web server: signed URLs, odd names, large stores and passing errors."""

import contextlib
import gc
import itertools
import os
import subprocess
import sys
import types
import urllib.parse
import weakref

import numpy as np
import pytest
import xarray as xr
import zarr
from blockwork._reading import _retries, _urls
from changing_input import currents, forecast, in_a_folder_of_its_own  # noqa: F401
from web_server import serving

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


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
