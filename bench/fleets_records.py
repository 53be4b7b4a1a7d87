"""Writes the record that fleets.py has drawn, as NetCDF files or as a Zarr store."""
import gzip
import itertools
import json
import math
import multiprocessing
import os
import struct
import sys
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

from fleets_draws import Record


class Sea:
    """Eddies that drift west and turn with depth, between coasts, under a little noise."""
    STEP, FILL = 2.5e-4, -32768  # of packed cells

    def __init__(self, record: Record, seed: int) -> None:
        self.record, self.dice, plane = record, np.random.default_rng(seed), record.shape[2:]
        self.waves = np.hypot(np.fft.fftfreq(plane[0], 1)[:, None], np.fft.rfftfreq(plane[1], 1))
        self.flows = [np.array([-np.gradient(stream, axis=0), np.gradient(stream, axis=1)], np.float32)
                      for stream in (self.smooth_noise(45), self.smooth_noise(30))]
        self.flows = [flow * np.float32(0.2 / flow.std()) for flow in self.flows]
        ground = self.smooth_noise(plane[0] / 2)
        self.is_land = ground > np.quantile(ground, 0.7)
        self.noise = np.float32(self.dice.uniform(-1e-3, 1e-3, self.flows[0].shape))
        self.days = np.cumsum(1.0 + (self.dice.random(record.shape[0]) < record.missing_share))
        self.fill: Any = np.int16(self.FILL) if record.is_packed else np.float32("nan")
        self.attributes: dict[str, Any] = {"units": "m s-1"} | ({"scale_factor": self.STEP} if record.is_packed else {})
        self.names = ["u", *(f"other{n}" for n in range(record.unused)), "v"]

    def smooth_noise(self, wavelength: float) -> np.ndarray:
        white = np.fft.rfft2(self.dice.standard_normal(self.record.shape[2:]))
        return np.fft.irfft2(white * np.exp(-(self.waves * wavelength) ** 2), self.record.shape[2:])

    def axes(self, times: list[int] | slice) -> dict[str, tuple[np.ndarray, dict[str, str]]]:
        _, depth, rows, columns = self.record.shape
        return {"time": (self.days[times], {"units": "days since 2010-01-01"}),
                "depth": (5.0 + 20 * np.arange(depth), {"units": "m", "positive": "down"}),
                "lat": (np.linspace(-60, 60, rows), {"units": "degrees_north"}),
                "lon": (np.arange(columns) * 360 / columns, {"units": "degrees_east"})}

    def cells(self, times: range, levels: range) -> dict[str, np.ndarray]:
        """The values of each variable. The unused ones repeat u, and so take as much room."""
        block = np.empty((2, len(times), len(levels), *self.record.shape[2:]), self.fill.dtype)
        for i, t in enumerate(times):
            one, other = (np.roll(flow, -t * (n + 1), 2) for n, flow in enumerate(self.flows))
            for j, level in enumerate(levels):
                flow = np.float32(math.cos(level / 12)) * one + np.float32(math.sin(level / 12)) * other + self.noise
                block[:, i, j] = np.where(self.is_land, self.fill,
                                          np.rint(flow / np.float32(self.STEP)) if self.record.is_packed else flow)
        return {name: block[int(name == "v")] for name in self.names}


def pieces(length: int, step: int) -> list[range]:
    return [range(first, min(first + step, length)) for first in range(0, length, step)]


def write_file(sea: Sea, folder: Path, times: range) -> None:
    is_classic = sea.record.layout == "classic files"
    storage = {} if is_classic else {"zlib": True, "complevel": 1, "chunksizes": sea.record.chunk}
    axes = sea.axes(list(times))
    with netCDF4.Dataset(folder / f"day{times[0]:06}.nc", "w",
                         format="NETCDF3_64BIT_OFFSET" if is_classic else "NETCDF4") as file:
        for name, (values, attributes) in axes.items():
            file.createDimension(name, None if name == "time" else len(values))
            file.createVariable(name, "f8", (name,)).setncatts(attributes)
        for name in sea.names:
            variable = file.createVariable(name, sea.fill.dtype, tuple(axes), fill_value=sea.fill, **storage)
            variable.setncatts(sea.attributes)
        file.set_auto_maskandscale(False)
        for name, (values, _) in axes.items():
            file[name][:] = values
        for name, values in sea.cells(times, range(sea.record.shape[1])).items():
            file[name][:] = values


def write_zarr_objects(sea: Sea, folder: Path, times: range, levels: range) -> None:
    """Writes all chunks or shards that have these times and levels."""
    record = sea.record
    counts = [whole // part for whole, part in zip(record.unit, record.chunk)]

    def stored(values: np.ndarray, first: Sequence[int], compress: Callable[[bytes, int], bytes]) -> bytes:
        part = values[tuple(slice(at, at + length) for at, length in zip(first, record.chunk))]
        lacking = [(0, length - has) for length, has in zip(record.chunk, part.shape)]
        return compress(np.pad(part, lacking, constant_values=sea.fill).tobytes(), 1) if part.size else b""

    def shard(values: np.ndarray, y: int, x: int) -> bytes:
        # Common writers put the chunks in Morton order, so those of one snapshot are not side by side.
        places = list(itertools.product(*map(range, counts)))
        index, body = {}, bytearray()
        for place in sorted(places, key=lambda one: [(n >> bit) & 1 for bit in (2, 1, 0) for n in one[::-1]]):
            first = [at + n * length for at, n, length in zip((0, 0, y, x), place, record.chunk)]
            chunk = stored(values, first, gzip.compress)
            index[place] = struct.pack("<QQ", len(body), len(chunk)) if chunk else b"\xff" * 16
            body += chunk
        return body + b"".join(index[place] for place in places)

    for name, values in sea.cells(times, levels).items():
        for y, x in itertools.product(*(range(0, record.shape[axis], record.unit[axis]) for axis in (2, 3))):
            key = ".".join(str(at // length) for at, length in zip((times[0], levels[0], y, x), record.unit))
            is_sharded = record.unit != record.chunk
            data = shard(values, y, x) if is_sharded else stored(values, (0, 0, y, x), zlib.compress)
            (folder / name / key).write_bytes(data)


def write_zarr_metadata(sea: Sea, folder: Path) -> None:
    """Shards need version 3. All else is written in version 2. Both have consolidated metadata."""
    record, axes = sea.record, sea.axes(slice(None))
    documents: dict[str, Any] = {}
    is_sharded = record.unit != record.chunk
    as_bytes = {"name": "bytes", "configuration": {"endian": "little"}}
    arrays = [(name, [name], values.shape, values.dtype, attributes) for name, (values, attributes) in axes.items()]
    arrays += [(name, list(axes), record.shape, sea.fill.dtype, sea.attributes) for name in sea.names]
    for name, on, shape, dtype, attributes in arrays:
        (folder / name).mkdir(parents=True)
        is_axis, fill = name in axes, sea.FILL if dtype == np.int16 else "NaN"
        if is_axis:
            (folder / name / "0").write_bytes(axes[name][0].tobytes())
        if not is_sharded:
            documents[f"{name}/.zattrs"] = attributes | {"_ARRAY_DIMENSIONS": on}
            documents[f"{name}/.zarray"] = {
                "zarr_format": 2, "shape": shape, "chunks": shape if is_axis else record.chunk, "dtype": dtype.str,
                "compressor": None if is_axis else {"id": "zlib", "level": 1}, "fill_value": fill, "order": "C",
                "filters": None}
            continue
        sharding = {"chunk_shape": record.chunk, "codecs": [as_bytes, {"name": "gzip", "configuration": {"level": 1}}],
                    "index_codecs": [as_bytes], "index_location": "end"}
        documents[f"{name}/zarr.json"] = {
            "zarr_format": 3, "node_type": "array", "shape": shape, "data_type": dtype.name, "fill_value": fill,
            "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": shape if is_axis else record.unit}},
            "chunk_key_encoding": {"name": "v2", "configuration": {"separator": "."}}, "dimension_names": on,
            "attributes": attributes | ({"_FillValue": fill} if dtype == np.int16 else {}),
            "codecs": [as_bytes if is_axis else {"name": "sharding_indexed", "configuration": sharding}]}
    if is_sharded:
        inline = {key.split("/")[0]: document for key, document in documents.items()}
        documents["zarr.json"] = {"zarr_format": 3, "node_type": "group", "attributes": {}, "consolidated_metadata": {
            "kind": "inline", "must_understand": False, "metadata": inline}}
    else:
        documents[".zgroup"] = {"zarr_format": 2}
        documents[".zmetadata"] = {"zarr_consolidated_format": 1, "metadata": dict(documents)}
    for key, document in documents.items():
        (folder / key).write_text(json.dumps(document))


def in_parallel(work: Callable[..., None], tasks: Sequence[tuple[Any, ...]]) -> None:
    def run_some(some: Sequence[tuple[Any, ...]]) -> None:
        for task in some:
            work(*task)

    count = len(os.sched_getaffinity(0))
    children = [multiprocessing.get_context("fork").Process(target=run_some, args=[tasks[n::count]])
                for n in range(count)]
    for child in children:
        child.start()
    for child in children:
        child.join()
    if any(child.exitcode for child in children):
        sys.exit("the record could not be written")


def write_record(record: Record, seed: int, folder: Path) -> tuple[list[str], float]:
    """Returns the names to give to the census, and the needed bytes."""
    sea, times = Sea(record, seed), pieces(record.shape[0], record.unit[0])
    folder.mkdir()
    if "zarr" not in record.layout:
        in_parallel(write_file, [(sea, folder, some) for some in times])
        files = sorted(folder.iterdir())
        return [file.name for file in files], sum(file.stat().st_size for file in files) * 2 / len(sea.names)
    store = folder / "sea.zarr"
    write_zarr_metadata(sea, store)
    in_parallel(write_zarr_objects, [(sea, store, some, levels) for some in times
                                     for levels in pieces(record.shape[1], record.unit[1])])
    return [store.name], sum(file.stat().st_size for name in "uv" for file in (store / name).iterdir())
