"""The library's reader, against the libraries that wrote the files."""

import json
import os
import re
import shutil
import subprocess
import sys

import blockwork as bw
import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from harness import ROOT, blockwork
from oceans import census, check, swirls
from zarr import codecs

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::DeprecationWarning")

DIMS = ("time", "lat", "lon")
SHAPE = (5, 23, 37)
CHUNKS = (2, 8, 10)
TYPES = ["f4", "f8", "i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"]


def numbers(dtype="f4", shape=SHAPE, seed=0):
    """They compress, and none is a default fill value."""
    values = np.random.default_rng(seed).integers(1, 100, shape)
    return (values / 8 if np.dtype(dtype).kind == "f" else values).astype(dtype)


def assert_reads(variable, expected):
    """As a whole, and in random boxes."""
    np.testing.assert_array_equal(variable.values, expected)
    random = np.random.default_rng(1)
    for _ in range(10):
        box = tuple(slice(*sorted(random.integers(0, length + 1, 2))) for length in expected.shape)
        np.testing.assert_array_equal(variable[box].values, expected[box])


def refusal(path, name="v"):
    with pytest.raises(bw.BadInput) as error:
        bw.open(path, name).values
    assert str(error.value).startswith(str(path)) and "\n" not in str(error.value)
    return str(error.value)


def write_netcdf(path, values, format="NETCDF4", records=False, **how):
    with netCDF4.Dataset(path, "w", format=format) as file:
        for name, length in zip(DIMS, values.shape):
            file.createDimension(name, None if records and name == "time" else length)
        file.createVariable("other", "i1", DIMS[:2])[:] = np.ones(values.shape[:2])
        file.createVariable("v", values.dtype, DIMS, **how)[:] = values
    return path


@pytest.mark.parametrize("dtype", TYPES)
@pytest.mark.parametrize("how", [dict(format="NETCDF3_64BIT_DATA", records=True),
                                 dict(zlib=True, fletcher32=True, chunksizes=CHUNKS)])
def test_every_type(tmp_path, dtype, how):
    values = numbers(dtype)
    variable = bw.open(write_netcdf(tmp_path / "a.nc", values, **how), "v")
    assert (variable.dims, variable.dtype) == (DIMS, np.result_type(dtype, "f4"))
    assert_reads(variable, values)
    assert_reads(variable.astype(dtype), values)


@pytest.mark.parametrize("how", [
    dict(compression="zstd"), dict(compression="bzip2"), dict(compression="blosc_lz4"),
    dict(compression="blosc_zstd", blosc_shuffle=2), dict(compression="szip", shuffle=False),
    dict(zlib=True, shuffle=False), dict(fletcher32=True),
], ids=str)
def test_netcdf_codecs(tmp_path, how):
    values = numbers(shape=(3, 64, 80))
    path = write_netcdf(tmp_path / "a.nc", values, chunksizes=(2, 40, 64), **how)
    assert_reads(bw.open(path, "v"), values)


@pytest.mark.parametrize("how", [dict(format="NETCDF3_CLASSIC"), dict(contiguous=True),
                                 dict(format="NETCDF3_64BIT_OFFSET", records=True),
                                 dict(chunksizes=(2, 700, 900)), dict(chunksizes=(1, 1021, 1000))], ids=str)
def test_large_uncompressed_variables_are_read_in_bands(tmp_path, how):
    values = numbers(shape=(3, 1100, 1000))
    assert_reads(bw.open(write_netcdf(tmp_path / "a.nc", values, **how), "v"), values)


@pytest.mark.parametrize("libver", ["earliest", "v108", "latest"])
@pytest.mark.parametrize("how", [
    dict(), dict(chunks=(1, 1, 1)), dict(chunks=SHAPE, compression="gzip"),
    dict(chunks=CHUNKS, compression="gzip", shuffle=True, fletcher32=True, maxshape=(None, 23, 37)),
    dict(chunks=CHUNKS, maxshape=(None, None, 37), fillvalue=7, track_order=True),
], ids=str)
def test_the_chunk_indexes_of_hdf5_with_unwritten_chunks(tmp_path, libver, how):
    libver = (libver, "v110") if libver != "latest" else ("v110", "v110")  # the oldest that we build on
    with h5py.File(tmp_path / "a.nc", "w", libver=libver) as file:
        dataset = file.create_dataset("v", SHAPE, ">i2", **how)
        dataset[1:, :14] = numbers()[1:, :14] * 8
        for i in range(40):  # which moves messages to continuations of its header
            dataset.attrs[f"note{i}"] = np.arange(i + 1)
        expected = dataset[:]
    assert_reads(bw.open(tmp_path / "a.nc", "v"), expected)


def test_compact_storage_a_user_block_and_a_skipped_filter(tmp_path):
    values = numbers()
    with h5py.File(tmp_path / "a.nc", "w", userblock_size=1024) as file:
        compact = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        compact.set_layout(h5py.h5d.COMPACT)
        file.create_dataset("compact", data=values, dcpl=compact)
        file.create_dataset("contiguous", data=values)
        chunked = file.create_dataset("chunked", data=values, chunks=(1, 23, 37), compression="gzip")
        chunked.id.write_direct_chunk((2, 0, 0), values[2].tobytes(), filter_mask=1)
    for variable in bw.open(tmp_path / "a.nc").values():
        assert_reads(variable, values)


def test_a_dataset_joins_files_that_differ_in_packing_and_layout(tmp_path):
    values = numbers()
    values[:, 3, 4] = np.nan
    whole = xr.Dataset({"sst": (DIMS, values, {"units": "K", "range": np.array([1, 2], "i2")}),
                        "mask": (DIMS[1:], values[0]), "level": 3.5}, {"time": np.arange(5.0)}, {"title": "é"})
    whole.isel(time=[0, 1]).to_netcdf(tmp_path / "0.nc", encoding={"sst": dict(
        dtype="i2", scale_factor=0.125, add_offset=2, _FillValue=-99, zlib=True)})
    whole.isel(time=2).to_netcdf(tmp_path / "1.nc", format="NETCDF3_CLASSIC")
    whole.isel(time=[3, 4]).to_zarr(tmp_path / "2.zarr")
    dataset = bw.open(f"{tmp_path}/?.*")
    assert set(dataset) == {"sst", "mask", "level", "time"} and dataset.attrs["title"] == "é"
    sst = dataset["sst"]
    assert (sst.sizes, sst.attrs["units"], list(sst.attrs["range"])) == (whole.sizes, "K", [1, 2])
    assert_reads(sst, values)
    assert_reads(sst.isel(lat=3, time=slice(1, 4)), values[1:4, 3])
    assert_reads(dataset["time"], np.arange(5))
    assert_reads(dataset.in_file("mask", 1), values[0])
    assert dataset.in_file("level", 2).values == 3.5 and sst[4, -1, 0].values == values[4, -1, 0]
    with pytest.raises(bw.BadInput, match="has no variable 'salt'.*sst"):
        dataset["salt"]
    with pytest.raises(IndexError):
        sst[::2]


def zarr3(**how):
    return dict(zarr_format=3, **how)


def zarr2(compressor, **how):
    return dict(zarr_format=2, compressors=compressor, **how)


def shards(**how):
    inner = [codecs.TransposeCodec(order=(2, 0, 1)), codecs.BytesCodec(endian="big"), codecs.GzipCodec()]
    return zarr3(chunks=(4, 16, 20), compressors=None,
                 serializer=codecs.ShardingCodec(chunk_shape=CHUNKS, codecs=inner, **how))


STORES = {
    "2 blosc": zarr2(numcodecs.Blosc("lz4")),
    "2 blosc bits": zarr2(numcodecs.Blosc("zstd", shuffle=2), order="F"),
    "2 zstd nested": zarr2(numcodecs.Zstd(), chunk_key_encoding=dict(name="v2", separator="/")),
    "2 zlib": zarr2(numcodecs.Zlib(), filters=[numcodecs.Shuffle(4)], dtype=">f4"),
    "2 gzip": zarr2(numcodecs.GZip(), dtype="i2", fill_value=-5),
    "2 lz4": zarr2(numcodecs.LZ4(), dtype="f8", fill_value=None),
    "2 bz2": zarr2(numcodecs.BZ2(), filters=[numcodecs.Fletcher32()]),
    "2 plain": zarr2(None, order="F"),
    "3 zstd": zarr3(),
    "3 plain": zarr3(compressors=None, dtype="u8", fill_value=2**64 - 3),
    "3 blosc": zarr3(compressors=[codecs.BloscCodec(), codecs.Crc32cCodec()], fill_value=-np.inf),
    "3 twice": zarr3(compressors=[codecs.GzipCodec(), codecs.ZstdCodec()],
                     chunk_key_encoding=dict(name="default", separator=".")),
    "3 transposed": zarr3(filters=[codecs.TransposeCodec(order=(1, 2, 0)), codecs.TransposeCodec(order=(0, 2, 1))],
                          serializer=codecs.BytesCodec(endian="big"), chunk_key_encoding=dict(name="v2")),
    "3 shards": zarr3(shards=(4, 16, 20)),
    "3 plain shards": zarr3(shards=(2, 24, 40), compressors=None),
    "3 odd shards": shards(index_location="start"),
    "3 unchecked shards": shards(index_codecs=[codecs.BytesCodec()]),
}


def write_zarr(path, how):
    """Some of its chunks and shards are absent."""
    how = dict(chunks=CHUNKS, dtype="f4", fill_value=np.nan) | how
    group = zarr.open_group(path, mode="w", zarr_format=how.pop("zarr_format"))
    array = group.create_array("v", shape=SHAPE, attributes={"bound": np.inf, "note": 'NaN "['}, **how)
    array[2:, :14] = numbers(array.dtype)[2:, :14]
    return array


@pytest.mark.parametrize("consolidated", [False, True])
@pytest.mark.parametrize("kind", STORES)
def test_zarr_stores(tmp_path, kind, consolidated):
    expected = write_zarr(tmp_path / "a.zarr", STORES[kind])[:]
    if consolidated:
        zarr.consolidate_metadata(tmp_path / "a.zarr")
    variable = bw.open(tmp_path / "a.zarr", "v")
    assert variable.attrs["bound"] == np.inf and variable.attrs["note"] == 'NaN "['
    assert_reads(variable.astype(expected.dtype.name), expected)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("encoding", [{}, dict(_FillValue=-1e30), dict(missing_value=-3.0),
                                      dict(dtype="i2", scale_factor=0.125, add_offset=1, _FillValue=-99)], ids=str)
def test_the_conventions_of_xarray_in_zarr(tmp_path, version, encoding):
    values = numbers()
    values[:2, :8] = values[4, 5, 6] = np.nan
    xr.Dataset({"v": (DIMS, values)}).to_zarr(tmp_path / "a.zarr", zarr_format=version,
                                              encoding={"v": dict(chunks=CHUNKS, **encoding)})
    variable = bw.open(tmp_path / "a.zarr", "v")
    assert variable.dims == DIMS
    assert_reads(variable, xr.open_zarr(tmp_path / "a.zarr")["v"].values)


@pytest.mark.parametrize("version, encoding", [(2, {}), (3, {}), (3, dict(shards=(2, 2, 40, 60)))])
def test_the_census_of_a_store_is_that_of_the_same_netcdf_file(jobs, version, encoding):
    path = swirls((4, 2, 50, 70), fill=np.nan).write(jobs.folder / "ocean.nc")
    with xr.open_dataset(path) as ocean:
        ocean.drop_encoding().to_zarr(jobs.folder / "ocean.zarr", zarr_format=version,
                                      encoding={name: dict(chunks=(1, 2, 20, 30), **encoding) for name in "uv"})
    catalog = census(jobs, jobs.folder / "ocean.zarr", "--blocks 2,1,3,2", layout="--machines 2 --processes 2")
    assert check(catalog, path)


def first_chunk(store):
    return min(path for path in (store / "v").rglob("*") if path.is_file() and path.name[-1].isdigit())


@pytest.mark.parametrize("kind", [kind for kind in STORES if kind != "3 unchecked shards"])
@pytest.mark.parametrize("kept", [0, 0.5])
def test_a_truncated_chunk_is_named(tmp_path, kind, kept):
    write_zarr(tmp_path / "a.zarr", STORES[kind])
    chunk = first_chunk(tmp_path / "a.zarr")
    os.truncate(chunk, int(chunk.stat().st_size * kept))
    assert refusal(tmp_path / "a.zarr").startswith(f"{chunk}: cannot be read")


@pytest.mark.parametrize("kind", ["2 zlib", "2 gzip", "2 bz2", "3 blosc", "3 odd shards"])
def test_a_flipped_bit_is_found_where_there_is_a_checksum(tmp_path, kind):
    write_zarr(tmp_path / "a.zarr", STORES[kind])
    chunk = first_chunk(tmp_path / "a.zarr")
    stored = bytearray(chunk.read_bytes())
    stored[len(stored) // 2] ^= 4
    chunk.write_bytes(stored)
    assert "damaged" in refusal(tmp_path / "a.zarr")


def test_unknown_codecs_and_bad_metadata_are_named(tmp_path):
    write_zarr(tmp_path / "a.zarr", zarr2(numcodecs.LZMA()))
    assert "'v' uses the unknown codec 'lzma'" in refusal(tmp_path / "a.zarr")
    (tmp_path / "a.zarr/v/.zarray").write_text(json.dumps({"shape": "large"}))
    assert "v/.zarray: is not valid Zarr metadata" in refusal(tmp_path / "a.zarr")
    with h5py.File(tmp_path / "a.nc", "w") as file:
        file.create_dataset("v", data=numbers(), compression="lzf")
        file.create_dataset("fine", data=numbers())
    assert "'v' uses the unknown codec lzf" in refusal(tmp_path / "a.nc")
    assert_reads(bw.open(tmp_path / "a.nc", "fine"), numbers())


def test_no_damage_to_a_netcdf4_file_gives_anything_but_one_line(tmp_path):
    good = write_netcdf(tmp_path / "good.nc", numbers(), zlib=True, chunksizes=CHUNKS).read_bytes()
    tree = good.index(b"TREE")
    for number, place in enumerate([*range(0, len(good), len(good) // 40), *range(tree, tree + 120, 6)]):
        path = tmp_path / f"{number}.nc"
        path.write_bytes(good[:place] + b"\xfe\xfe" + good[place + 2:])
        try:
            np.testing.assert_array_equal(bw.open(path, "v").values, numbers(), f"at {place}")
        except bw.BadInput:
            refusal(path)


def test_a_damaged_store_gives_the_census_one_line_and_no_catalog(tmp_path):
    with xr.open_dataset(swirls((2, 1, 30, 40)).write(tmp_path / "ocean.nc")) as ocean:
        ocean.where(ocean < 1e30).drop_encoding().to_zarr(tmp_path / "a.zarr")  # its land has the default fill
    os.truncate(first_chunk(tmp_path / "a.zarr"), 100)
    done = blockwork("census a.zarr -o c.csv --processes 2 --dir job", cwd=tmp_path)
    assert done.returncode == 2 and "a.zarr/v/c/0/0/0/0: cannot be read" in done.stderr.splitlines()[-1], done.stderr
    assert not (tmp_path / "c.csv").exists()


@pytest.mark.parametrize("change", [os.unlink, lambda chunk: shutil.copy(chunk.with_name("1"), chunk)])
def test_a_chunk_that_changes_after_the_job_began_is_noticed(run, tmp_path, change):
    write_zarr(tmp_path / "a.zarr", STORES["3 zstd"])
    variable = bw.open(tmp_path / "a.zarr", "v")
    job = bw.Job(cells=SHAPE)
    job.load(lambda block: (change(first_chunk(tmp_path / "a.zarr")), block.read(variable))[1], variable)
    with pytest.raises(bw.BadInput, match="a.zarr/v: changed while it was being read"):
        run(job)


def collect(job, sources):
    """Declares a job that returns every source as its blocks read it. Call the result with a Result."""
    job.load(lambda block: [(block.bounds, {name: block.read(source)[block.interior]
                                            for name, source in sources.items()})], rereadable=True)
    merged = job.merge(lambda state: state, lambda a, b: a + b)

    def assembled(result, name):
        parts = result.get(merged)
        whole = np.empty(job.grid.cells, parts[0][1][name].dtype)
        for bounds, arrays in parts:
            whole[bounds] = arrays[name]
        return whole

    return assembled


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """Three files with their own packing, and all of them as one file and as stores."""
    folder = tmp_path_factory.mktemp("xarray")
    values = np.random.default_rng(2).normal(size=(12, 23, 37))
    values[values > 1.5] = np.nan
    whole = xr.Dataset({"v": (DIMS, values), "sea": (DIMS, values < 0)}, {"time": np.arange(12)})
    for i in range(3):
        packing = dict(dtype="i2", scale_factor=np.float32(1e-3 * (i + 1)), add_offset=np.float32(i / 3),
                       _FillValue=-32768 + i)
        whole.isel(time=slice(4 * i, 4 * i + 4)).to_netcdf(
            folder / f"part{i}.nc", encoding={"v": dict(packing, zlib=True, chunksizes=(3, 8, 10))})
    whole.to_netcdf(folder / "whole.nc", encoding={"v": dict(packing, zlib=True)})
    whole.to_netcdf(folder / "classic.nc", format="NETCDF3_CLASSIC", encoding={"v": packing})
    for version in 2, 3:
        whole.to_zarr(folder / f"{version}.zarr", zarr_format=version,
                      encoding={"v": dict(packing, scale_factor=1e-3, add_offset=0.1, chunks=(5, 8, 10))})
    return folder


def openings(folder):
    return {
        "one file": xr.open_dataset(folder / "whole.nc"),
        "undecoded": xr.open_dataset(folder / "whole.nc", mask_and_scale=False),
        "scipy": xr.open_dataset(folder / "classic.nc", engine="scipy"),
        "chunked": xr.open_dataset(folder / "classic.nc", chunks={"lat": 7}),
        "many files": xr.open_mfdataset(f"{folder}/part*.nc"),
        "zarr 2": xr.open_zarr(folder / "2.zarr"),
        "zarr 3": xr.open_zarr(folder / "3.zarr", chunks=None),
    }


@pytest.mark.parametrize("pick, is_recognised", [
    (lambda data: data["v"], True),
    (lambda data: data["v"][3:11, 2:, :-5][1:, :, 3:], True),
    (lambda data: data["v"].isel(lat=9), True),
    (lambda data: data["v"].isel(time=5, lon=slice(9, 30)), True),
    (lambda data: data["v"][2:].transpose("lon", "time", "lat"), True),
    (lambda data: data["v"][::2, ::-1], False),
    (lambda data: data["v"].isel(time=[0, 1, 7, 6, 5]), False),
    (lambda data: (0.5 * np.fmax(data["v"], 3 - data["v"] ** 2))[2:, 1:].T, True),
    (lambda data: data["v"][:, 1:] - data["v"][:, :-1], True),
    (lambda data: data["v"] > 0, True),
    (lambda data: data["v"] - data["v"][:, 0], False),
    (lambda data: data["v"].cumsum("lon"), False),
    (lambda data: data["v"].roll(lon=10), False),
    (lambda data: data["sea"], None),
])
def test_blocks_get_exactly_the_values_of_xarray(run, folder, monkeypatch, pick, is_recognised):
    expected = {name: pick(data).values for name, data in openings(folder).items()}
    sources = {name: pick(data) for name, data in openings(folder).items()}
    dims = sources["one file"].dims
    job = bw.Job.like(sources["many files"], blocks={dims[0]: 3, dims[-1]: 2}, ghost={dims[-1]: 1})
    assembled = collect(job, sources)
    if is_recognised:
        for backend in "netCDF4_.NetCDF4", "scipy_.Scipy", "zarr.Zarr":
            monkeypatch.delattr(f"xarray.backends.{backend}ArrayWrapper.__getitem__")
    result = run(job)
    for name in sources:
        np.testing.assert_array_equal(assembled(result, name), expected[name], name, strict=True)


def test_a_variable_that_was_changed_in_memory_is_not_read_from_its_file(run, folder):
    source = xr.open_dataset(folder / "whole.nc")["v"]
    job = bw.Job.like(source)
    assembled = collect(job, {"v": source})
    source[0] = 5
    assert (assembled(run(job), "v")[0] == 5).all()


def test_a_job_like_a_dataset_follows_its_chunks(run, tmp_path):
    values = numbers(shape=(6, 300, 400))
    path = write_netcdf(tmp_path / "a.nc", values, zlib=True, chunksizes=(2, 70, 400))
    for source, first_row in (bw.open(path), 0), (xr.open_dataset(path).isel(lat=slice(10, None)), 10):
        job = bw.Job.like(source, ghost={"lon": 2}, periodic="lon", machines=2, processes=1)
        assert job.grid.ghost == (0, 0, 2) and job.grid.block_count >= 8
        for block in range(job.grid.block_count):
            time, lat, lon = job.grid.bounds(block)
            assert time.start % 2 == 0 and (lat.start == 0 or (lat.start + first_row) % 70 == 0)
        assembled = collect(job, {"v": source["v"]})
        np.testing.assert_array_equal(assembled(run(job), "v"), values[:, first_row:])
    with pytest.raises(bw.BadInput, match="no dimension 'x'.*time, lat, lon"):
        bw.Job.like(bw.open(path, "v"), ghost={"x": 1})


def test_a_variable_is_matched_to_the_grid_by_name_and_gets_its_ghosts(run, tmp_path):
    variable = bw.open(write_netcdf(tmp_path / "a.nc", numbers(), zlib=True), "v")
    job = bw.Job(cells={"lon": 37, "time": 5}, blocks=(2, 1), ghost=(1, 0))
    job.load(lambda block: block.read(variable, fill=-1), variable)
    first = job.merge(lambda array: array, lambda a, b: a)
    array = run(job).get(first)
    np.testing.assert_array_equal(array[1:-1], numbers().transpose(2, 0, 1)[:len(array) - 2])
    assert (array[[0, -1]] == -1).all()


def test_a_job_like_a_variable_can_go_in_windows(run, tmp_path):
    values = numbers(shape=(23, 300, 400))
    variable = bw.open(write_netcdf(tmp_path / "a.nc", values, zlib=True, chunksizes=(2, 70, 400)), "v")
    job = bw.Job.like(variable, windows="time", machines=2, processes=2)
    assert job.grid.window_count > 2
    job.load(lambda block: 0.0, rereadable=variable)
    with job.each_window():
        job.read(lambda total, block: total + block.read(variable).sum(dtype="f8"))
    total = job.merge(lambda total: total, lambda a, b: a + b)
    assert run(job).get(total) == values.sum(dtype="f8")


def test_a_notebook_can_write_its_files_again_and_is_told_if_it_reads_the_old_ones(tmp_path):
    for seed in 1, 2:
        write_netcdf(tmp_path / "new.nc", numbers(seed=seed), format="NETCDF3_CLASSIC")
        shutil.copy(tmp_path / "new.nc", tmp_path / "a.nc")
        variable = bw.open(tmp_path / "a.nc", "v")
        assert_reads(variable, numbers(seed=seed))
    variable = bw.open(tmp_path / "a.nc", "v")
    os.utime(tmp_path / "a.nc", (0, 0))
    with pytest.raises(bw.BadInput, match="a.nc: changed"):
        variable.values

    array = write_zarr(tmp_path / "a.zarr", STORES["3 shards"])
    for seed in 1, 2:
        array[:] = numbers(seed=seed)
        assert_reads(bw.open(tmp_path / "a.zarr", "v"), numbers(seed=seed))


def test_the_example_in_the_guide(tmp_path):
    guide = (ROOT / "docs/datasets.md").read_text()
    (tmp_path / "fronts.py").write_text(re.search(r"```python\n(.*?)```", guide, re.DOTALL)[1])
    values = numbers(shape=(4, 300, 400))
    for day in range(4):
        xr.Dataset({"sst": (DIMS[1:], values[day])}).to_netcdf(tmp_path / f"sst_{day}.nc")
    done = subprocess.run([sys.executable, "fronts.py", "--processes", "2", "--dir", "job"], cwd=tmp_path,
                          capture_output=True, text=True, check=True)
    assert int(done.stdout) == np.sum(abs(values[:, 2:] - values[:, :-2]) > 1)
