#!/usr/bin/python3
"""Stores the output of `blockwork synth` the way users store theirs. Land becomes a fill value.

    store_as.py SOURCE.nc OUT.nc slice|default|T,Z,Y,X zlib|zstd|none
    store_as.py SOURCE.nc OUT.zarr T,Z,Y,X zlib|zstd
"""
import itertools
import json
import os
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import zstandard

FILL = np.float32(1e20)
ZSTD_FILTER = 32015


def define(source, out, chunks, codec):
    with netCDF4.Dataset(source) as given, netCDF4.Dataset(out, "w") as made:
        axes, shape = given["u"].dimensions, given["u"].shape
        for name, length in zip(axes, shape):
            made.createDimension(name, None if name == "time" else length)
            axis = made.createVariable(name, "f8", (name,))
            axis.setncatts(given[name].__dict__)
            axis[:] = given[name][:]
        named = {"slice": (1, 1, *shape[2:]), "default": None}
        sizes = named[chunks] if chunks in named else tuple(map(int, chunks.split(",")))
        for name in "uv" if codec != "zstd" else "":
            made.createVariable(name, "f4", axes, fill_value=FILL, zlib=codec == "zlib", complevel=1,
                                shuffle=codec == "zlib", chunksizes=sizes)
    if codec == "zstd":
        define_with_zstd(out, axes, shape, sizes)


def define_with_zstd(out, axes, shape, chunks):
    """Without the plug-in, the NetCDF library would leave the filter out and say nothing."""
    with h5py.File(out, "r+") as made:
        for name in "uv":
            variable = made.create_dataset(name, shape, "f4", chunks=chunks or True, maxshape=(None, *shape[1:]),
                                           fillvalue=FILL, compression=ZSTD_FILTER, allow_unknown_filter=True)
            variable.attrs["_FillValue"] = [FILL]
            for dimension, axis in zip(variable.dims, axes):
                dimension.attach_scale(made[axis])


def pack(field, origin, chunk, codec):
    cells = field[tuple(slice(first, first + length) for first, length in zip(origin, chunk))]
    part = np.full(chunk, FILL)
    np.copyto(part[tuple(map(slice, cells.shape))], cells, where=~np.isnan(cells))
    if codec == "zlib":
        return zlib.compress(np.ascontiguousarray(part.view("u1").reshape(-1, 4).T), 1)
    return zstandard.compress(part.tobytes(), 1) if codec == "zstd" else part.tobytes()


def mapped(source, name):
    with h5py.File(source) as given:
        return np.memmap(source, "f4", "r", given[name].id.get_offset(), given[name].shape)


def packed_chunks(field, chunk, codec):
    """The first cell and the stored bytes of each."""
    origins = list(itertools.product(*(range(0, n, step) for n, step in zip(field.shape, chunk))))
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        yield from zip(origins, pool.map(lambda at: pack(field, at, chunk, codec), origins))


def store_as_netcdf(source, out, chunks, codec):
    """The NetCDF library would compress on one thread, so the chunks are written past it."""
    define(source, out, chunks, codec)
    with h5py.File(out, "r+") as made:
        for name in "uv":
            field, stored = mapped(source, name), made[name]
            stored.resize(field.shape)
            for origin, data in packed_chunks(field, stored.chunks, codec):
                stored.id.write_direct_chunk(origin, data)


def define_zarr_array(folder, variable, chunks, **encoding):
    folder.mkdir()
    (folder / ".zattrs").write_text(json.dumps({"_ARRAY_DIMENSIONS": variable.dimensions, **variable.__dict__},
                                               default=float))
    (folder / ".zarray").write_text(json.dumps({
        "zarr_format": 2, "shape": variable.shape, "chunks": chunks, "dtype": variable.dtype.str, "order": "C",
        "compressor": None, "filters": None, "fill_value": None, **encoding}))


def store_as_zarr(source, out, chunks, codec):
    store, chunk = Path(out), tuple(map(int, chunks.split(",")))
    store.mkdir()
    (store / ".zgroup").write_text(json.dumps({"zarr_format": 2}))
    with netCDF4.Dataset(source) as given:
        for axis in given["u"].dimensions:
            define_zarr_array(store / axis, given[axis], given[axis].shape)
            given[axis][:].data.tofile(store / axis / "0")
        for name in "uv":
            define_zarr_array(store / name, given[name], chunk, fill_value=float(FILL),
                              compressor={"id": codec, "level": 1},
                              filters=[{"id": "shuffle", "elementsize": 4}] if codec == "zlib" else None)
    for name in "uv":
        for origin, data in packed_chunks(mapped(source, name), chunk, codec):
            (store / name / ".".join(str(first // step) for first, step in zip(origin, chunk))).write_bytes(data)


if __name__ == "__main__":
    (store_as_zarr if sys.argv[2].endswith(".zarr") else store_as_netcdf)(*sys.argv[1:])
