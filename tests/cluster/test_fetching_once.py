"""What a census costs a store, in bytes and in requests. See journal/fetching-once.md."""

import gzip
import itertools
import json
import struct
import threading

import netCDF4
import numpy as np
import pytest
from harness import blockwork
from oceans import Ocean, census, swirls
from request_hook import hooked, refusal
from test_remote_input import requests, write_zarr
from web_server import serving


def size_of(*paths):
    return sum(file.stat().st_size for path in paths for file in [path, *path.rglob("*")] if file.is_file())


def noise(shape, **how):
    """It hardly deflates, so the cells outweigh the headers."""
    return Ocean(*np.random.default_rng(0).uniform(-1, 1, (2, *shape)).astype("f4"), **how)


def cost(jobs, s3, paths, options="", layout="--processes 3", is_on_web=False):
    """The store's counts for a census, which must give the catalog of the local files."""
    expected = census(jobs, *paths, options, name="local.csv", layout=layout).read_bytes()
    urls = [s3.upload(path) for path in paths]
    if is_on_web:
        urls = [url.replace("s3://bucket", site) for site in [s3.make_public()] for url in urls]
    assert census(jobs, *urls, options, layout=layout).read_bytes() == expected
    return s3.counts()


# Half of all chunks have cells of the first plane. Two machines share the one window.
@pytest.mark.parametrize("layout", ["--processes 1", "--processes 3", "--machines 2 --processes 2"])
def test_the_first_plane_is_fetched_once(jobs, s3, layout):
    path = write_zarr(swirls((8, 2, 360, 400)), jobs.folder / "ocean.zarr", field_chunk=(8, 1, 60, 100),
                      is_deflated=True)
    assert cost(jobs, s3, [path], layout=layout)["bytes_down"] < 1.25 * size_of(path)


def with_unmarked_land(value, folder):
    ocean = swirls((4, 1, 120, 160), land=0)
    ocean.v[:, :, 70:90, 100:140] = value
    return write_zarr(ocean, folder / "ocean.zarr", is_deflated=True)


def with_coasts_of_faces(folder):
    ocean = swirls((4, 1, 120, 160), land=0)
    ocean.u[..., 70:90, 99:140] = ocean.v[..., 69:90, 100:140] = np.nan
    with netCDF4.Dataset(folder / "ocean.nc", "w") as file:
        for name, length in zip(("time", "depth", "j", "i"), ocean.u.shape):
            file.createDimension(name, length)
        for name, units, values in zip(("lon", "lat"), ocean.units, np.meshgrid(ocean.x / 4, ocean.y / 4)):
            file.createVariable(name, "f8", ("j", "i")).units = units
            file[name][:] = values
        for name, values in ("u", ocean.u), ("v", ocean.v):
            file.createVariable(name, "f4", tuple(file.dimensions), fill_value=np.nan, zlib=True)[:] = values
            file[name].setncatts(dict(units="m/s", coordinates="lon lat"))
    return folder / "ocean.nc"


@pytest.mark.parametrize("layout", ["--processes 2", "--machines 2 --processes 1 --blocks 1,1,2,2"])
@pytest.mark.parametrize("write, words", [
    (lambda folder: with_unmarked_land(-3, folder), "all over a patch"),
    (lambda folder: with_unmarked_land(9.969209968386869e36, folder), "NetCDF's default fill"),
    (with_coasts_of_faces, "different faces")], ids=["patch", "fill", "faces"])
def test_the_first_plane_in_a_store_is_refused_as_that_of_a_file_is(jobs, s3, write, words, layout):
    path = write(jobs.folder)
    lines = []
    for place in path, s3.upload(path):
        done = blockwork("census", place, "--components east -o c.csv" if "faces" in words else "-o c.csv", layout,
                         cwd=jobs.folder)
        assert done.returncode == 2 and words in done.stderr and not (jobs.folder / "c.csv").exists(), done.stderr
        lines.append(done.stderr.splitlines()[-1].partition(path.name)[2])
    assert lines[1].startswith(lines[0]), lines


def write_days(folder, days, shape):
    ocean = noise((1, 1, *shape), format="NETCDF3_64BIT_OFFSET", records=True)
    paths = []
    for ocean.first_day in days:
        paths.append(ocean.write(folder / f"day{ocean.first_day:03}.nc"))
    return paths


def test_the_headers_of_small_files_bring_few_of_their_cells(jobs, s3):
    paths = write_days(jobs.folder, range(96), (150, 200))
    counts = cost(jobs, s3, paths, "--threshold -1", layout="--processes 1", is_on_web=True)
    assert counts["bytes_down"] < 1.06 * size_of(*paths) and counts["GET"] < 4 * len(paths), counts


def test_a_presumed_file_brings_no_cells_of_other_variables(jobs, s3):
    paths = write_days(jobs.folder, range(200), (80, 100))
    needed = size_of(*paths)
    for path in paths:
        with netCDF4.Dataset(path, "a") as file:
            file.createVariable("salt", "f4", file["u"].dimensions)[:] = 35
    assert cost(jobs, s3, paths, "--threshold -1", layout="--processes 1")["bytes_down"] < 1.1 * needed


def test_a_header_that_is_longer_than_the_one_before_is_read_whole(jobs, s3):
    paths = write_days(jobs.folder, range(80), (100, 100))
    for path, letters in zip(paths[37:], (3_000, 20_000, 300_000)):
        with netCDF4.Dataset(path, "a") as file:
            file.history = "x" * letters
    cost(jobs, s3, paths, "--threshold -1", layout="--processes 1")


def test_the_nodes_of_an_index_bring_no_chunks(jobs, s3):
    ocean = noise((8, 8, 200, 320), storage=dict(zlib=True, complevel=1, chunksizes=(1, 1, 25, 80)))
    path = ocean.write(jobs.folder / "ocean.nc")
    assert cost(jobs, s3, [path], "--threshold -1", layout="--processes 1")["bytes_down"] < 1.06 * size_of(path)


def write_shards(ocean, path, chunk, counts):
    """The chunks of a shard are in Morton order, as zarr-python writes them. Returns the number of shards."""
    as_bytes = dict(name="bytes", configuration=dict(endian="little"))
    shard = np.multiply(chunk, counts).tolist()
    sharding = dict(chunk_shape=chunk, codecs=[as_bytes, dict(name="gzip", configuration=dict(level=1))],
                    index_codecs=[as_bytes])
    path.mkdir()
    (path / "zarr.json").write_text(json.dumps(dict(zarr_format=3, node_type="group")))
    arrays = dict(u=(ocean.u, "m/s"), v=(ocean.v, "m/s"), y=(ocean.y, ocean.units[1]), x=(ocean.x, ocean.units[0]))
    for name, (values, units) in arrays.items():
        is_field = values.ndim == 4
        (path / name).mkdir()
        (path / name / "zarr.json").write_text(json.dumps(dict(
            zarr_format=3, node_type="array", shape=values.shape, data_type=values.dtype.name, fill_value="NaN",
            chunk_grid=dict(name="regular", configuration=dict(chunk_shape=shard if is_field else values.shape)),
            chunk_key_encoding=dict(name="v2", configuration=dict(separator=".")), attributes=dict(units=units),
            dimension_names=ocean.axes if is_field else [name],
            codecs=[dict(name="sharding_indexed", configuration=sharding) if is_field else as_bytes])))
        if not is_field:
            (path / name / "0").write_bytes(values.tobytes())
    places = list(np.ndindex(*counts))
    corners = list(np.ndindex(*np.floor_divide(ocean.u.shape, shard)))
    for name, corner in itertools.product("uv", corners):
        index, body = {}, bytearray()
        for place in sorted(places, key=lambda one: [(n >> bit) & 1 for bit in (1, 0) for n in one[::-1]]):
            first = np.multiply(corner, shard) + np.multiply(place, chunk)
            stored = gzip.compress(arrays[name][0][tuple(map(slice, first, first + chunk))].tobytes(), 1)
            index[place] = struct.pack("<QQ", len(body), len(stored))
            body += stored
        (path / name / ".".join(map(str, corner))).write_bytes(body + b"".join(index[place] for place in places))
    return 2 * len(corners)


@pytest.mark.parametrize("layout", ["--processes 1", "--processes 3"])
def test_a_shard_takes_a_few_requests_whatever_the_order_of_its_chunks(jobs, s3, layout):
    path = jobs.folder / "ocean.zarr"
    shards = write_shards(noise((8, 4, 512, 640)), path, (1, 1, 64, 160), (4, 4, 4, 2))
    counts = cost(jobs, s3, [path], "--threshold -1", layout)
    assert requests(counts) < 4 * shards + 40 and counts["bytes_down"] < 1.05 * size_of(path), counts


def test_a_web_server_is_asked_about_many_versions_at_once(jobs):
    """The server answers none of the last check's requests until 100 of them wait."""
    paths = write_days(jobs.folder, range(100), (20, 30))
    all_wait = threading.Barrier(len(paths), timeout=20)
    with serving(jobs.folder, on_head=all_wait.wait) as site:
        census(jobs, *(f"{site}/{path.name}" for path in paths))
    assert not all_wait.broken


@pytest.mark.parametrize("store", ["has batches", "has none", "keeps one of each batch"])
def test_many_objects_are_deleted_in_batches(jobs, s3, monkeypatch, store):
    singles, batches = [], []

    def hook(request):
        if request.method == "DELETE":
            singles.append(request.target)
        if not request.target.endswith("?delete="):
            return request.send()
        assert "content-md5" in request.headers
        batches.append(request)
        if store == "has none":
            return refusal(400, "NotImplemented")
        status, headers, body = request.send()
        if store != "has batches":
            key = body.partition(b"<Key>")[2].partition(b"</Key>")[0].decode().replace("&amp;", "&")
            s3.put(f"s3://bucket/{key}", b"kept")
            body = body.replace(b"<Deleted>", b"<Error>", 1).replace(b"</Deleted>", b"</Error>", 1)
        return status, headers, body

    path = swirls((150, 2, 30, 40)).write(jobs.folder / "ocean.nc")
    with hooked(s3, monkeypatch, hook):
        census(jobs, path, "--blocks 150,2,1,1 --labels s3://bucket/a&b/labels.zarr")
    assert [url for url in s3.list() if "/labels.zarr/" not in url] == []
    assert batches and (len(singles) > 100 if store == "has none" else len(singles) < 50), singles
