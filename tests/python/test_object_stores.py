"""URLs, and what xarray has opened through fsspec or obstore, are read by Blockwork's own reader."""

import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
from object_store import KEY_ID, SECRET
from oceans import swirls
from test_datasets import DIMS, assert_reads, numbers
from zarr import codecs

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

VALUES = numbers(shape=(12, 40, 50))
WRITERS = {
    "a.nc": lambda data, path: data.to_netcdf(path, encoding={"v": dict(zlib=True, chunksizes=(1, 20, 50))}),
    "classic.nc": lambda data, path: data.to_netcdf(path, format="NETCDF3_64BIT"),
    "2.zarr": lambda data, path: data.to_zarr(path, zarr_format=2, encoding={"v": dict(chunks=(1, 4, 10))}),
    "3.zarr": lambda data, path: data.to_zarr(path, encoding={"v": dict(chunks=(1, 20, 50))}),
    "unconsolidated": lambda data, path: data.to_zarr(path, consolidated=False),
    "shards.zarr": lambda data, path: data.to_zarr(path, encoding={"v": dict(
        chunks=(1, 10, 50), shards=(4, 20, 50), compressors=codecs.GzipCodec())}),
}


@pytest.fixture
def upload(s3, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def write(name, values=VALUES):
        data = xr.Dataset({"v": (DIMS, values)}, {"time": np.arange(12.)})
        folder = Path(tempfile.mkdtemp(dir=tmp_path))
        WRITERS[name](data, folder / name)
        return s3.upload(folder / name)

    return write


@pytest.mark.parametrize("name", WRITERS)
def test_every_format_by_its_url(s3, upload, name):
    url = upload(name)
    assert_reads(bw.open(url, "v"), VALUES)
    for url in [url, f"{s3.make_public()}/{name}" + "/v" * (name == "unconsolidated")]:
        means = bw.reduce(bw.open(url, "v"), "mean", "time", machines=2, processes=1)
        np.testing.assert_allclose(means, VALUES.mean(0), rtol=1e-6)


def test_a_large_array_is_listed_in_spans_and_its_chunks_are_read_side_by_side(s3, upload):
    variable = bw.open(upload("2.zarr"), "v")
    s3.faults(latency_ms=20)
    np.testing.assert_allclose(bw.reduce(variable, "mean", "time", processes=1), VALUES.mean(0), rtol=1e-6)
    counts = s3.faults()
    # A tenth of the requests may be repeated as stragglers.
    assert counts["GET"] <= 1.11 * 600 and 2 * 3 <= counts["LIST"] < 12 and counts["most_in_flight"] >= 8


def test_a_slice_outside_a_job_lists_nothing_and_a_new_opening_sees_new_cells(s3, upload):
    old = bw.open(upload("a.nc", VALUES + 2), "v")  # cells that no earlier test has left in this process's cache
    assert_reads(bw.open(upload("a.nc", VALUES + 1), "v"), VALUES + 1)
    with pytest.raises(bw.BadInput, match="s3://bucket/a.nc: changed"):
        old.values
    bw.reduce(bw.open(upload("3.zarr"), "v"), "max", processes=1)
    variable = bw.open(upload("3.zarr", VALUES + 1), "v")
    s3.faults()
    np.testing.assert_array_equal(variable[3].values, VALUES[3] + 1)
    assert "LIST" not in s3.counts() and s3.counts()["GET"] < 4


def test_the_census_takes_patterns(s3, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    path = swirls((2, 1, 40, 60)).write(tmp_path / "ocean.nc")
    s3.upload(path)
    assert bw.open("s3://bucket/*.nc").paths == ["s3://bucket/ocean.nc"]
    assert bw.census("s3://bucket/*.nc", processes=1).equals(bw.census(path, processes=1))


@pytest.fixture
def analyse(s3, tmp_path, monkeypatch):
    """Runs a script of its own, since a store's threads would stay in this process. Only the script has the keys."""
    for name in "AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.delenv(name)
    start = f"""
        import os, fsspec, numpy as np, obstore.store, s3fs, xarray as xr, zarr, blockwork as bw
        from blockwork._reading import _reader_process
        _reader_process.ReaderProcess.call = None  # which is the slow route
        endpoint, key, secret = {s3.endpoint!r}, os.environ["KEY"], os.environ["SECRET"]
        options = dict(key=key, secret=secret, client_kwargs=dict(endpoint_url=endpoint))
        """
    monkeypatch.setenv("KEY", KEY_ID)
    monkeypatch.setenv("SECRET", SECRET)

    def run(*parts):
        (tmp_path / "job.py").write_text("\n".join(map(textwrap.dedent, [start, *parts])))
        return subprocess.run([sys.executable, "job.py"], cwd=tmp_path, capture_output=True, text=True, timeout=300)

    return run


SOURCES = {
    "s3fs": "data = xr.open_zarr('s3://bucket/ocean.zarr', storage_options=options)",
    "anonymous": "options = dict(anon=True, endpoint_url=endpoint)\n"
                 "data = xr.open_zarr('s3://bucket/ocean.zarr', storage_options=options)",
    "http": "data = xr.open_dataset(endpoint + '/bucket/ocean.zarr', engine='zarr')",
    "obstore": """
        store = obstore.store.S3Store("bucket", prefix="ocean.zarr", endpoint=endpoint, access_key_id=key,
                                      secret_access_key=secret, client_options=dict(allow_http=True))
        data = xr.open_zarr(zarr.storage.ObjectStore(store, read_only=True))""",
    "h5netcdf": "data = xr.open_mfdataset([s3fs.S3FileSystem(**options).open('bucket/ocean.nc')], engine='h5netcdf')",
    "h5netcdf by http": "data = xr.open_dataset(fsspec.open(endpoint + '/bucket/ocean.nc').open(), engine='h5netcdf')",
}


@pytest.fixture
def ocean(s3, tmp_path):
    path = swirls((4, 2, 40, 60), fill=-999, storage=dict(zlib=True)).write(tmp_path / "ocean.nc")
    with xr.open_dataset(path) as data:
        data.to_zarr(tmp_path / "ocean.zarr")
    s3.upload(path), s3.upload(tmp_path / "ocean.zarr")
    return path


@pytest.mark.parametrize("source", SOURCES)
def test_what_xarray_has_opened_in_a_store_is_read_by_the_engine(s3, ocean, analyse, source, tmp_path):
    if source == "anonymous" or "http" in source:
        s3.make_public()
    job = analyse(SOURCES[source], """
        local = xr.open_dataset("ocean.nc")
        mean = bw.reduce(data.u[1:] * 2, "mean", "time", machines=2, processes=1, dir="first")
        np.testing.assert_allclose(mean, (local.u[1:] * 2).mean("time"), atol=1e-6)
        catalog = bw.census(data, processes=1, output="c.nc", dir="second")
        assert len(catalog) > 0 and catalog.equals(bw.census(local, processes=1, output="local.nc"))
        assert "://" in xr.open_dataset("c.nc").attrs["blockwork_inputs"]  # and not a copy
        """)
    assert job.returncode == 0, job.stderr
    for file in tmp_path.rglob("*"):
        assert not file.is_file() or SECRET.encode() not in file.read_bytes(), file


def test_the_signature_of_a_presigned_url_is_written_nowhere(s3, ocean, analyse, tmp_path, monkeypatch):
    monkeypatch.setenv("URL", url := s3.presign("s3://bucket/ocean.nc"))
    job = analyse("", """
        import os
        url, local = os.environ["URL"], xr.open_dataset("ocean.nc")
        opened = xr.open_dataset(fsspec.open(url, expand=False, encoded=True).open(), engine="h5netcdf")
        for number, u in enumerate([bw.open(url)["u"], opened.u]):
            mean = bw.reduce(u, "mean", "time", processes=1, dir=f"mean{number}", output=f"mean{number}.zarr")
            np.testing.assert_allclose(mean, local.u.mean("time"), atol=1e-6)
        assert bw.census(url, processes=1, output="c.nc", dir="census").equals(
            bw.census(local, processes=1, output="local.nc"))
        """)
    assert job.returncode == 0 and url[-64:] not in job.stderr, job.stderr
    for file in tmp_path.rglob("*"):
        assert not file.is_file() or url[-64:].encode() not in file.read_bytes(), file


def test_an_object_that_was_replaced_since_xarray_opened_it_is_refused(ocean, analyse):
    job = analyse(SOURCES["h5netcdf"], """
        s3fs.S3FileSystem(**options).pipe("bucket/ocean.nc", open("ocean.nc", "rb").read() + bytes(8))
        bw.reduce(data.u, "mean", processes=1)
        """)
    assert job.returncode == 2 and "ocean.nc was replaced after xarray had opened it" in job.stderr, job.stderr


@pytest.mark.parametrize("how", [{}, dict(zarr_format=2), dict(zarr_format=2, consolidated=False)])
def test_a_store_that_was_packed_anew_is_not_unpacked_by_its_old_scale(s3, tmp_path, how):
    def write(scale):
        xr.Dataset({"v": (DIMS, np.full((2, 4, 4), 119.))}).to_zarr(
            tmp_path / "packed.zarr", mode="w", encoding={"v": dict(dtype="i2", scale_factor=scale, _FillValue=-1)},
            **how)
        return s3.upload(tmp_path / "packed.zarr")

    variable = bw.open(write(0.5), "v")
    url = write(0.25)
    with pytest.raises(bw.BadInput, match="changed since it was opened"):
        variable.values
    with pytest.raises(bw.BadInput, match="changed"):
        bw.quantile(variable, 1, processes=1)
    assert bw.open(url, "v").values.max() == 119


@pytest.mark.parametrize("writer", ["the job", "another"])
def test_a_store_that_only_callbacks_open_may_change_only_if_they_fill_it(analyse, writer):
    done = analyse(f"is_filled = {writer == 'the job'}", """
        def opened():
            return zarr.open_array("s3://bucket/rows.zarr", mode="r+", storage_options=options)

        def write(state, block):
            if is_filled:
                opened()[block.id, :2] = 7 * block.id  # which removes the first chunk
            else:
                s3fs.S3FileSystem(**options).pipe(f"bucket/rows.zarr/c/{block.id}/0", bytes(32))
            return 0

        zarr.create_array("s3://bucket/rows.zarr", shape=(3, 4), chunks=(1, 4), dtype="f8", compressors=None,
                          storage_options=options)[:2, :2] = 1
        job = bw.Job(blocks=2)
        job.leave_out_of_fingerprint(*["s3://bucket/rows.zarr"] * is_filled)
        job.load(lambda: 0)
        before = job.merge(lambda state: opened()[:].sum(), max)
        job.merge(lambda state: 0, max)
        job.merge(write, max)
        job.merge(lambda state: 0, max)
        after = job.merge(lambda state: opened()[:].sum(), max)
        result = job.run(machines=2, processes=2)
        print(result.get(before), result.get(after))
        """)
    if writer == "the job":
        assert done.stdout == "4.0 14.0\n", done.stderr
    else:
        assert done.returncode == 2 and "rows.zarr, which is not the job's input" in done.stderr, done.stdout
