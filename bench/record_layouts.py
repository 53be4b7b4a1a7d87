"""Long records of the synthetic ocean, laid out as real archives are, for throttled_store.py.

They have their archives' chunks, types and codecs, but fewer levels or rows. A few days are written, and repeated.
"""
import functools
import gzip
import itertools
import json
import struct
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

from harness import BLOCKWORK, SCRATCH, timed
from throttled_store import Object

FOLDER = SCRATCH / "records"
WRITTEN_DAYS = 3
MARK = 1234567.890625  # a time that is found among a file's bytes, and replaced by each date
AXES = ("time", "depth", "lat", "lon")
UNITS = dict(time="hours since 1950-01-01", depth="m", lat="degrees_north", lon="degrees_east", u="m s-1", v="m s-1")


@dataclass
class Record:
    name: str  # a pattern or a store, within the bucket
    objects: dict[str, Object]


def ocean(shape: tuple[int, ...], first: int, end: int) -> dict[str, np.ndarray]:
    """Those days of it, with their coordinates."""
    plain = FOLDER / "plain.nc"
    FOLDER.mkdir(parents=True, exist_ok=True)
    timed([BLOCKWORK, "synth", ",".join(map(str, (64, *shape))), "--snapshots", f"{first}:{end}", "-o", plain])
    with netCDF4.Dataset(plain) as file:
        names = dict(zip(AXES, file["u"].dimensions), u="u", v="v")
        arrays = {ours: np.ma.filled(file[theirs][:], np.nan) for ours, theirs in names.items()}
    plain.unlink()
    return arrays


def write_day(path: Path, arrays: dict[str, np.ndarray], file_format: str, scale: float, **storage: Any) -> None:
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        for axis in AXES:
            file.createDimension(axis, None if axis == "time" else len(arrays[axis]))
            file.createVariable(axis, "f8" if axis == "time" else "f4", axis).units = UNITS[axis]
        file["depth"].positive = "down"
        for name in "uv":
            field = file.createVariable(name, "i2" if scale else "f4", AXES, fill_value=-32767, **storage)
            field.setncatts(dict(units=UNITS[name], **dict(scale_factor=scale) if scale else {}))
        for name, values in dict(arrays, time=np.array([MARK])).items():
            file[name][:] = np.ma.array(np.nan_to_num(values), mask=np.isnan(values))


def daily_files(name: str, shape: tuple[int, ...], file_format: str, scale: float, days: int, **storage: Any) -> Record:
    written = []
    for day in range(WRITTEN_DAYS):
        path = FOLDER / f"{name}-{day}.nc"
        if not path.exists():
            write_day(path, ocean(shape, day, day + 1), file_format, scale, **storage)
        written.append((path, path.stat().st_size, path.read_bytes()))
    number = struct.Struct("<d" if file_format.startswith("NETCDF4") else ">d")
    places = [(path, size, contents.index(number.pack(MARK))) for path, size, contents in written]
    return Record(f"{name}/day_*.nc", {
        f"{name}/day_{day:06}.nc": Object(path, size, ((at, number.pack(24 * day + 12)),))
        for day, (path, size, at) in zip(range(days), itertools.cycle(places))})


def write_shard(path: Path, cells: np.ndarray, chunk: tuple[int, ...]) -> None:
    index = []
    with path.open("wb") as file:
        for corner in itertools.product(*(range(0, length, step) for length, step in zip(cells.shape, chunk))):
            part = cells[tuple(slice(at, at + step) for at, step in zip(corner, chunk))]
            index += [file.tell(), file.write(gzip.compress(part.tobytes(), 1))]
        if chunk != cells.shape:
            file.write(np.array(index, "<u8").tobytes())


def array_document(name: str, shape: tuple[int, ...], shard: tuple[int, ...], chunk: tuple[int, ...]) -> dict[str, Any]:
    plain = dict(name="bytes", configuration=dict(endian="little"))
    codecs: list[Any] = [plain, dict(name="gzip", configuration=dict(level=1))]
    if chunk != shard:
        codecs = [dict(name="sharding_indexed",
                       configuration=dict(chunk_shape=chunk, codecs=codecs, index_codecs=[plain]))]
    return dict(zarr_format=3, node_type="array", shape=shape, data_type="float32", fill_value="NaN", codecs=codecs,
                chunk_grid=dict(name="regular", configuration=dict(chunk_shape=shard)),
                chunk_key_encoding=dict(name="default"), dimension_names=[name] if name in AXES else AXES,
                attributes=dict(units=UNITS[name], **dict(positive="down") if name == "depth" else {}))


def zarr_store(name: str, shape: tuple[int, ...], shard: tuple[int, ...], chunk: tuple[int, ...], days: int) -> Record:
    """A shard that is one chunk is stored as a plain chunk."""
    (FOLDER / name).mkdir(parents=True, exist_ok=True)
    arrays = dict(ocean(shape, 0, shard[0]), time=24.0 * np.arange(days))
    paths: dict[str, Path] = {}

    def place(key: str, same_as: str = "") -> Path:
        return paths.setdefault(key, FOLDER / name / (same_as or key).replace("/", "."))

    documents = {}
    for axis in AXES:
        documents[axis] = array_document(axis, arrays[axis].shape, arrays[axis].shape, arrays[axis].shape)
        write_shard(place(f"{axis}/c/0"), arrays[axis].astype("f4"), arrays[axis].shape)
    for field in "uv":
        documents[field] = array_document(field, (days, *shape), shard, chunk)
        for step, *at in np.ndindex(*(length // side for length, side in zip((days, *shape), shard))):
            rest = "/".join(map(str, at))
            if not (path := place(f"{field}/c/{step}/{rest}", f"{field}/c/0/{rest}")).exists():
                box = tuple(slice(i * side, (i + 1) * side) for i, side in zip((0, *at), shard))
                write_shard(path, arrays[field][box], chunk)
    for array, document in documents.items():
        place(f"{array}/zarr.json").write_text(json.dumps(document))
    place("zarr.json").write_text(json.dumps(dict(zarr_format=3, node_type="group", consolidated_metadata=dict(
        kind="inline", must_understand=False, metadata=documents))))
    return Record(name, {f"{name}/{key}": Object(path, path.stat().st_size) for key, path in paths.items()})


DEFLATED: dict[str, Any] = dict(zlib=True, complevel=1, shuffle=True)
# Each makes a record of so many days. The number beside it gives a few gigabytes.
LAYOUTS: dict[str, tuple[Callable[[int], Record], int]] = {
    "glorys12": (functools.partial(daily_files, "glorys12", (14, 2041, 4320), "NETCDF4_CLASSIC", 0.0006,
                                   chunksizes=(1, 7, 341, 720), **DEFLATED), 40),
    "hycom": (functools.partial(daily_files, "hycom", (2, 3251, 4500), "NETCDF3_64BIT_OFFSET", 0.001), 48),
    "enatl60": (functools.partial(daily_files, "enatl60", (2, 1180, 8354), "NETCDF4", 0,
                                  chunksizes=(1, 1, 10, 8354), **DEFLATED), 48),
    "classic": (functools.partial(daily_files, "classic", (1, 360, 720), "NETCDF3_CLASSIC", 0.001), 4000),
    "shards": (functools.partial(zarr_store, "shards.zarr", (8, 1024, 2048), (1, 8, 1024, 2048), (1, 1, 256, 256)), 64),
    "long-chunks": (functools.partial(zarr_store, "long.zarr", (1, 1024, 2048), (24, 1, 256, 256), (24, 1, 256, 256)),
                    480)}
tiny_files = functools.partial(daily_files, "tiny", (1, 24, 32), "NETCDF4", 0)
