"""Kerchunk's references give what their files give, and a file that is not as they say is an error."""

import json
import os
import shutil
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from fsspec.implementations.reference import LazyReferenceMapper
from harness import BLOCKWORK, blockwork, words
from kerchunk.combine import MultiZarrToZarr
from kerchunk.hdf import SingleHdf5ToZarr
from kerchunk.netCDF3 import NetCDF3ToZarr
from shim import Shim
from web_server import serving

import blockwork as bw

DAYS = 12
FILES = [f"day_{day:02}.nc" for day in range(DAYS)]
OPTIONS = dict(processes=2)


def references_to(paths, scan=SingleHdf5ToZarr):
    singles = [scan(os.path.abspath(path)).translate() for path in paths]
    return MultiZarrToZarr(singles, concat_dims=["time"], identical_dims=["y", "x", "depth"]).translate()["refs"]


def save(references, path, engine="fastparquet"):
    if path.endswith(".json"):
        Path(path).write_text(json.dumps({"version": 1, "refs": references}))
        return path
    mapper = LazyReferenceMapper.create(os.path.abspath(path), record_size=5, categorical_threshold=2, engine=engine)
    for key in sorted(references, key=lambda key: ".z" not in key):
        mapper[key] = references[key]
    mapper.flush()
    return path


def moved(references, url_of):
    return {key: [url_of(Path(one[0]).name), *one[1:]] if isinstance(one, list) else one
            for key, one in references.items()}


@pytest.fixture(scope="module")
def ocean(tmp_path_factory):
    made = tmp_path_factory.mktemp("ocean") / "made.nc"
    assert blockwork(f"synth {DAYS},1,64,128 -o", made).returncode == 0
    return xr.load_dataset(made, decode_times=False).drop_encoding().drop_attrs(deep=False).assign_coords(
        time=("time", np.arange(float(DAYS)), {"units": "days since 2020-01-01"}))


@pytest.fixture
def references(ocean, tmp_path, monkeypatch):
    """To files in the working directory."""
    monkeypatch.chdir(tmp_path)
    stored = dict(zlib=True, shuffle=True, chunksizes=(1, 1, 40, 64))
    for day, name in enumerate(FILES):
        ocean.isel(time=[day]).to_netcdf(name, encoding={"u": stored, "v": stored})
    return references_to(FILES)


def catalog(*paths):
    done = blockwork("census --processes 2 -o eddies.csv", *paths)
    assert done.returncode == 0, done.stderr
    text = Path("eddies.csv").read_text()
    os.remove("eddies.csv")
    assert text.count("\n") > DAYS
    return text


def refusal(path):
    done = blockwork("census --processes 2 -o eddies.csv", path)
    assert done.returncode == 2 and not os.path.exists("eddies.csv"), done.stderr
    return done.stderr


@pytest.mark.parametrize("name, engine", [("refs.json", ""), ("refs.parq", "fastparquet"), ("refs.parq", "pyarrow")])
def test_references_give_what_their_files_give(references, ocean, jobs, name, engine):
    expected = catalog(*FILES)
    save(references, name, engine)
    for file in FILES:  # no header is needed
        with open(file, "r+b") as opened:
            opened.write(bytes(512))
    job = jobs.start("census --machines 3 --processes 1 --window 2 --kill m1@2 -o through_a_death.csv", name)
    assert job.outcome()["recoveries"] >= 1
    assert Path("through_a_death.csv").read_text() == expected
    np.testing.assert_array_equal(bw.open(name, "u").values, ocean.u)


@pytest.mark.filterwarnings("error:.*cannot be watched")
@pytest.mark.parametrize("form", ["refs.json", "refs.parq", "dictionary"])
@pytest.mark.parametrize("chunks", [None, {}])
def test_a_dataset_of_references_is_read_by_the_engine(references, ocean, form, chunks):
    sea = xr.open_dataset(references if form == "dictionary" else save(references, form), engine="kerchunk",
                          chunks=chunks, decode_times=False)
    np.testing.assert_allclose(bw.reduce(sea.u, "mean", "time", **OPTIONS), ocean.u.mean("time"), atol=1e-6)
    np.testing.assert_array_equal(bw.census(sea, **OPTIONS).x, bw.census(FILES, **OPTIONS).x)


def test_a_dataset_keeps_the_references_with_which_it_was_opened(references, ocean, run):
    sea = xr.open_dataset(save(references, "refs.json"), engine="kerchunk", decode_times=False)
    save(references | {key: references["v" + key[1:]] for key in references if key.startswith("u/")}, "refs.json")
    np.testing.assert_array_equal(bw.reduce(sea.u, "max", "time", **OPTIONS), ocean.u.max("time"))
    job = bw.Job(cells=1, blocks=1)
    job.load(lambda: sea.u[0].values)
    with pytest.raises(bw.BadInput, match="changed|replaced"):  # a worker's library would read the new ones
        run(job)


@pytest.mark.filterwarnings("error:.*cannot be watched")
def test_a_store_of_virtualizarr_is_read_by_the_engine(references, ocean):
    from obspec_utils.registry import ObjectStoreRegistry
    from obstore.store import LocalStore
    from virtualizarr.parsers import HDFParser

    store = HDFParser()(Path(FILES[3]).absolute().as_uri(), ObjectStoreRegistry({"file://": LocalStore()}))
    sea = xr.open_zarr(store, consolidated=False, zarr_format=3, decode_times=False)
    np.testing.assert_array_equal(bw.reduce(sea.u, "max", "time", **OPTIONS), ocean.u[3])
    assert len(bw.census(sea, **OPTIONS)) == len(bw.census(FILES[3], **OPTIONS)) > 0


def test_references_to_what_only_fsspec_can_read_are_left_to_it(references, ocean):
    shutil.make_archive("days", "zip", ".", FILES[0])
    with open("refs.json", "w") as file:
        json.dump(moved(references_to(FILES[:1]), lambda name: f"zip://{name}"), file)
    sea = xr.open_dataset("refs.json", engine="kerchunk", decode_times=False, storage_options=dict(
        remote_protocol="zip", remote_options={"fo": os.path.abspath("days.zip")}))
    with pytest.warns(match="cannot be watched"):
        np.testing.assert_array_equal(bw.reduce(sea.u, "max", "time", **OPTIONS), ocean.u[0])


def test_references_to_classic_files_and_a_series_of_references(references, ocean):
    for day, name in enumerate(FILES):
        save(references_to([name]), f"day_{day:02}.json")
    expected = catalog(*FILES)
    assert catalog("day_*.json") == expected
    for day, name in enumerate(FILES):
        ocean.isel(time=[day]).to_netcdf(name, format="NETCDF3_64BIT")
    assert catalog(save(references_to(FILES, NetCDF3ToZarr), "classic.json")) == expected


def array_of(shape, chunks):
    return {".zgroup": {"zarr_format": 2}, "a/.zattrs": {"_ARRAY_DIMENSIONS": ["y", "x"]},
            "a/.zarray": dict(shape=shape, chunks=chunks, dtype="|u1", fill_value=None, order="C", compressor=None,
                              filters=None, zarr_format=2)}


def test_each_form_of_a_reference(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("two_0").write_bytes(b"..ABCD")
    Path("two_1").write_bytes(b"..EFGH")
    Path("whole").write_bytes(b"ij")
    Path("one.json").write_text(json.dumps({
        "refs": array_of([5, 4], [1, 2]) | {"a/2.0": ["{{folder}}/whole"], "a/2.1": "kl", "a/3.0": "base64:bW4=",
                                            "a/3.1": ["file://{{folder}}/{{f(c='two')}}", 3, 2], "a/9.0": "zz"},
        "gen": [{"key": "a/{{i // 2}}.{{i % 2}}", "url": "{{name}}_{{i // 2}}", "offset": "{{(i % 2 + 1) * 2}}",
                 "length": "2", "dimensions": {"i": {"stop": 4}, "name": ["two"]}}],
        "templates": {"folder": str(tmp_path), "f": "{{c}}_1"}, "version": 1}))
    assert bw.open("one.json", "a").astype("u1").values.tobytes() == b"ABCDEFGHijklmnFG\0\0\0\0"
    Path("zero.json").write_text(json.dumps(array_of([1, 2], [1, 2]) | {"a/0.0": ["two_0", 2, 2]}))
    assert bw.open("zero.json", "a").astype("u1").values.tobytes() == b"AB"


@pytest.mark.parametrize("text, reason", [
    (json.dumps(array_of([1, 2], [1, 2]))[:-9], "cut short"),
    ('{"a/.zattrs": ' + "[" * 100_000, "nested too deeply"),
    ('{"version": 2, "refs": {}}', "neither 0 nor 1"),
    ('{"name": "no references"}', "no references to an array"),
    (json.dumps(array_of([1, 2], [1, 2]) | {"a/0.0": ["bad.json", 2 ** 62, 2 ** 62]}), "but a reference is to"),
    (json.dumps(array_of([1, 2], [1, 2]) | {"a/0.0": ["bad.json", -1, 2]}), "is neither data"),
    (json.dumps(array_of([1, 2], [1, 2]) | {"a/0.0": ["bad.json", 0, 1]}), "wrong size"),
    (json.dumps(array_of([1, 2], [1, 2]) | {"a/0.0": [".", 0, 2]}), "is a directory"),
    (json.dumps(array_of([1, 2], [1, 2]) | {"a/0/0": "ab"}), "key of no chunk"),
    (json.dumps(array_of([1, 2], [1, 2]) | {"a/0.0": "base64:*"}), "base64"),
    (json.dumps({"version": 1, "gen": [{"key": "a/{{i}}", "url": "a", "dimensions": {"i": {"stop": 10 ** 15}}}]}),
     "too many references"),
    (json.dumps({"version": 1, "templates": {"a": "b"}, "refs": {"a/0": ["{{a|upper}}"]}}), "not understood"),
], ids=lambda value: value[:24])
def test_bad_references_are_refused(tmp_path, monkeypatch, text, reason):
    monkeypatch.chdir(tmp_path)
    Path("bad.json").write_text(text)
    with pytest.raises(bw.BadInput, match=reason):
        bw.open("bad.json", "a").values


@pytest.mark.parametrize("name, victim, harm, reason", [
    ("refs.json", FILES[7], os.remove, "is missing"),
    ("refs.json", FILES[7], lambda path: os.truncate(path, 20_000), "has 20000 bytes"),
    ("refs.parq", "refs.parq/u/refs.1.parq", os.remove, "is missing"),
    ("refs.parq", "refs.parq/u/refs.1.parq", lambda path: os.truncate(path, 300), "cut short|damaged")])
def test_a_file_that_is_missing_or_short_is_no_fill_value(references, name, victim, harm, reason):
    sea = xr.open_dataset(save(references, name), engine="kerchunk", chunks={})
    harm(victim)
    assert victim in refusal(name)
    for array in (lambda: sea.u), (lambda: bw.open(name, "u")):
        with pytest.raises(bw.BadInput, match=f"{victim}: .*({reason})"):
            bw.reduce(array(), "mean", "time", **OPTIONS)


@pytest.mark.parametrize("victim", [FILES[7], "refs.json"])
def test_a_file_that_has_changed_since_the_opening_is_refused(references, victim):
    u = bw.open(save(references, "refs.json"), "u")
    assert u[7].values.any()
    with open(victim, "ab") as file:
        file.write(b" ")
    for read in (lambda: u[7].values), (lambda: bw.reduce(u, "mean", "time", **OPTIONS)):
        with pytest.raises(bw.BadInput, match=f"{victim}: .*changed"):
            read()


def test_a_resume_needs_the_versions_with_which_the_job_began(references, jobs):
    expected = catalog(*FILES)
    shim = Shim.create(jobs.folder / "dials")
    shim.paces_results = True
    command = words(BLOCKWORK, "census --machines 2 --processes 1 --window 1 --commit every -o late.csv",
                    save(references, "refs.json"), "--dir", jobs.folder / "job")
    job = jobs.spawn([*shim.prefix, *command], jobs.folder / "job")
    job.wait_for(lambda status: status["committed_round"] or shim.allow(1))
    job.kill()
    assert not os.path.exists("late.csv")
    os.rename(FILES[0], "kept.nc")
    shutil.copy(FILES[1], FILES[0])
    assert jobs.resume(job).wait() == 2 and FILES[0] in jobs.latest.stderr
    os.replace("kept.nc", FILES[0])
    jobs.resume(job, "--unchanged").outcome()
    assert Path("late.csv").read_text() == expected


def test_one_array_may_lie_in_a_bucket_on_the_web_and_on_disk(references, ocean, s3, tmp_path, monkeypatch):
    """The keys of the bucket reach only its own server."""
    expected = catalog(*FILES)
    for name in FILES:
        s3.upload(tmp_path / name, f"s3://bucket/{name}")
    heard = []
    monkeypatch.setattr(BaseHTTPRequestHandler, "log_request",
                        lambda request, *_: heard.append(f"{request.path} {request.headers}"))
    with serving(tmp_path) as web:
        places = ["s3://bucket", web, tmp_path]
        scattered = moved(references, lambda name: f"{places[FILES.index(name) % 3]}/{name}")
        for name in "refs.json", "refs.parq":
            s3.upload(tmp_path / save(scattered, name), f"s3://bucket/{name}")
            assert catalog(f"s3://bucket/{name}") == catalog(f"{web}/{name}") == expected
    assert len(heard) > DAYS // 3
    assert not any(word in one.lower() for one in heard for word in ("authorization", "x-amz"))
    u = bw.open(save(moved(references, lambda name: f"s3://bucket/{name}"), "refs.json"), "u")
    s3.put(f"s3://bucket/{FILES[3]}", Path(FILES[4]).read_bytes() + bytes(9000))
    with pytest.raises(bw.BadInput, match=f"{FILES[3]}.*changed"):
        u[3].values


@pytest.mark.filterwarnings("error:.*cannot be watched")
def test_a_dataset_reads_a_bucket_with_the_keys_that_it_was_given(references, ocean, s3, tmp_path, monkeypatch):
    for name in FILES:
        s3.upload(tmp_path / name, f"s3://bucket/{name}")
    options = dict(key=os.environ["AWS_ACCESS_KEY_ID"], secret=os.environ["AWS_SECRET_ACCESS_KEY"],
                   endpoint_url=s3.endpoint)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "of another server")
    sea = xr.open_dataset(save(moved(references, lambda name: f"s3://bucket/{name}"), "refs.json"), engine="kerchunk",
                          chunks={}, storage_options=dict(remote_protocol="s3", remote_options=options))
    np.testing.assert_array_equal(bw.reduce(sea.u, "max", "time", **OPTIONS), ocean.u.max("time"))
